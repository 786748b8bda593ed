# Placement: cells of at most 32 nodes

**The problem.** With 400 replicas placed freely, a node among 600 shares a group with most of the others.
It must watch them all, and when it dies, almost any second death costs some chunk its majority. With too
few peers, its 4 TB are rebuilt by a handful of nodes, slowly.

**The choice.** Nodes are dealt into *cells*, each with a slice of every rack, and a chunk lives in one
cell. A new node joins the cell where its rack has the smallest share, and a cell that passes 32 is halved.
Within a cell a replica goes to the emptiest node for its capacity, on a host and a rack of its own.

The figures come from the manager's own code, placing 80,000 chunks on 30 racks of 20 nodes
(`cargo test -p parvol-manager --test placement figures -- --ignored --nocapture`, with `CELL_NODES` changed).
The groups there are a model. Rebuild time is computed and not measured: the busiest sender's chunks, full,
at the 128 MiB/s that a node copies at under load, for each of three nodes lost in turn.

| Largest cell | Peers | A second death costs a majority | Three deaths at once lose a chunk | Senders | Busiest sends | Rebuild | Pings a second from a node, idle / busy |
|---|---|---|---|---|---|---|---|
| 8 | 6.7 | 1.1% | 0.011% | 7 | 64 to 71 | 90 min | 3 / 134 |
| 16 | 13.9 | 2.3% | 0.050% | 13 to 15 | 35 to 39 | 49 min | 7 / 278 |
| **32** | **27.1** | **4.5%** | **0.131%** | **25 to 30** | **20 to 26** | **32 min** | **14 / 542** |
| 64 | 36.9 | 6.2% | 0.165% | 31 to 44 | 15 to 26 | 27 min | 18 / 738 |
| no cells | 434 | 72.5% | 0.223% | 280 to 299 | 4 to 5 | 6 min | 217 / 8,680 |

The chance of a stall goes with peers times rebuild time, and that hardly differs from 8 to 32: 99, 113 and
144 percent-minutes, against 450 without cells. What decides is the load that a lost node leaves its cell. In
cells of 8 that is 14%, enough to set whole chunks moving to other cells: about 570 moves for 400 replicas. With 32
it was 400. And a cluster of up to 32 nodes is one cell, so small clusters meet none of this.

Cells do little against three simultaneous deaths, because nearly every triple in a cell holds some chunk.
Fixed copysets would: 26 peers make only 13 triples for each node. They were not built, because a replacement
must then be a common peer of both survivors, and there is none: repair either breaks the bound or sends each
copyset's 31 chunks to a single node.

Replicas are counted, not weighed. Volumes are thin, so a chunk's size says little, and by size a volume of
64 MiB chunks would land on the same three nodes. At first nothing moved off a full node;
[balancing-by-bytes.md](balancing-by-bytes.md) changed that.

## Evenness
How far the fullest node lies above the mean, in the same model (`tests/placement.rs`):

| | Replicas | Leaders | Most peers | Moves |
|---|---|---|---|---|
| 600 nodes, 80,000 chunks | 0.2% | 1.2% | 31 | 0 |
| after a rack of 20 is lost | 3.2% | 5.8% | 30 | 8,000, the least possible |
| 120 nodes in three racks | 0% | 2.0% | 20 | 0 |
| 24 nodes grown to 120, a rack at a time | 4.0% | 8.0% | 24 | 13,907 for 6,000 replicas |

On 600 real processes: 400 replicas and at most 134 leaders on every node, then at most 414 and 144 after one was
killed and rebuilt. Growing in sixteen steps needs about 9,000 moves even without cells; the rest is their price.

## Wrong guesses
- A new node first joined the cell with the *fewest* nodes of its rack (434b837). Cells differ in size, so with
  three racks some got a thin third, and its nodes were 26% over the mean. By *share* it is 0%.
- Balancing within cells seemed enough. After growth the fullest node was 24% over, because cells fill unevenly.
  Now a chunk's home is the cell of its newest member: one move changes it, and the other two replicas follow.
- A replaced leader's chunks first went to the least burdened survivor. That changes the leader in the middle of
  the copy, and put five copies on a node that is allowed four. The new member inherits the preference.
