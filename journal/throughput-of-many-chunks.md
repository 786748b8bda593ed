# What limits pages through a mount

## The problem

With TLS, 200 chunks and a disk each, a mount takes about 22,000 pages a second, where the local disk takes 57,000. A disk takes 23,000 to 29,000 from 100 volumes, against a goal of 40,000.
We looked for local changes to the nodes, the store, the transport and the allocator. **None was kept, and the goals are still missed.** The best gave a tenth more pages, for 43% more processor time under `steady`.

Figures are from the benchmark machine (32 virtual cores), in the waived mode, on 8b827557 with [switches](throughput-of-many-chunks-trial.patch). Volumes had 512 MiB, were aged with 1.5 GiB, and were read back.
Rates are in thousands of pages a second, and *CPU* is that of three nodes for one request, in µs. Unless stated, variants took turns on one cluster.

## The roofline

**The disks are not the limit.** For 62,500 pages' worth of bytes, each disk had about 21,000 writes and 5,250 flushes: three pages in a write, and twelve for a flush. The three loop devices' threads together used about half a core.

**The nodes' loops are.** This is a profile of them at 21,000 pages a second, or 48 µs a page.

| | % of a loop |
|---|---|
| Decoding, admitting and storing entries | 21 |
| Advancing groups, applying entries and encoding messages | 21 |
| The rest of the store: batches, free space and the journal | 7 |
| Submitting to the disk | 8 |
| Waking the network's workers; the disk's | 4; 3 |
| Short messages, mostly acks, with their TLS | 8 |
| Polling, with a look at the sockets in each turn | 20 |
| All else | 8 |

With no waiting and no waking, a loop would take **about 29,000**. With no system calls at all it would take 37,000. The first three rows are 23 µs, and no function of ours has 2% in them.
The gateway's loop is 70% busy, so it would saturate near 30,000 too.

## The options

Each row has eight turns of 0.5 s. The standard error of a rate is about 0.5.

| `pages`, through a mount | Rate | CPU |
|---|---|---|
| **As it is:** three workers for pages, of which one with a single connection polls | 22.0 | 389 |
| *Copy:* the loop copies a batch, and no disk worker | 21.2 | 376 |
| Copy, a batch starts while the last syncs, and each write syncs by itself | 22.5 | 361 |
| *Poll:* a worker with up to three connections polls | 23.0 | 483 |
| Every worker polls for 60 µs | 22.3 | 368 |
| No worker polls | 20.9 | 320 |
| *Two:* two workers | 21.0 | 315 |
| Two and poll | 22.6 | 409 |
| One worker, which polls | 23.4 | **276** |
| Copy and poll | **24.0** | 476 |
| Copy, two and poll | **23.9** | 376 |

Three turns of 1 s showed nothing for five workers (19.7, with a CPU of 775), a second batch at 128 KiB, turns four times as long, or never releasing entries early. The start's own turns were 19.2 to 23.6 then.

The best were run again, on three clusters of each shape. There *two* applied only to the nodes. A cell has one value for each cluster: the mean rate of four or six turns, or the median of their p99 or CPU.
The second mount was disturbed, with turns as slow as 7.

| | As it is | Copy | Two and poll | Copy and poll | [All three](throughput-of-many-chunks-workers.patch) |
|---|---|---|---|---|---|
| A mount: `pages` | 22.5; 20.1; 20.1 | 24.3; 19.2; 20.9 | 25.0; 21.4; 22.3 | 26.1; 20.8; 22.2 | 26.2; 20.7; 21.3 |
| Its CPU | 376; 388; 401 | 339; 370; 390 | 363; 400; 415 | 449; 502; 500 | 347; 379; 413 |
| `steady`: the log's p99, µs | 1,684; 1,867; 1,840 | 1,556; 1,852; 1,893 | 1,666; 1,745; 1,726 | 1,826; 1,585; 1,716 | 1,542; 1,895; 1,721 |
| Its CPU | 385; 415; 406 | 406; 419; 416 | 508; 508; 510 | **577; 575; 583** | 507; 513; 513 |
| One chunk over NBD: `pages` | 37.8; 36.7; 34.1 | | | 36.1; 36.4; 34.6 | 38.5; 38.5; 32.2 |
| The same with TLS | 34.7; 33.5; 34.2 | | | 35.4; 35.6; 32.5 | **30.9; 25.6; 28.6** |

- **Two workers lose a sixth in one chunk with TLS,** where the leader has three full connections. A small database lies in one chunk, so that rules them out. One worker was not run there, and should lose more.
- **Copy and poll gain 3 to 16%,** but take two more cores on three nodes under `steady`, whose load is carried without them.
- Copying alone is within the noise.

### Pacing under `busy`

| Three turns of 1 s, through a mount | Pages, of 38 | Appends a second, of 2,000 | Their p99, µs |
|---|---|---|---|
| As it is | 17.4; 16.4; 17.9 | 1,167; 1,115; 1,262 | 1,563; 1,530; 1,416 |
| A batch starts while the last syncs | 18.3; 18.1; 18.1 | 1,055; 1,062; 1,035 | 1,628; 1,693; 1,574 |
| A portion is half of the backlog | 17.3; 18.4; 17.5 | 1,057; 1,165; 1,066 | 1,679; 1,576; 1,586 |
| It is all of it | 20.2; 20.7; 19.7 | 976; 1,049; 990 | 1,703; 1,685; 1,732 |

We guessed that pacing held pages back for nothing. It does not: each variant trades about 15 pages for one append. Even with no log, a mount takes only 58% of `busy`'s pages. `busy` over NBD was not run.

### The allocator and the compiler

Four clusters took ten turns each. [mimalloc](throughput-of-many-chunks-mimalloc.patch) was built without huge pages.

| `pages`, through a mount | The C library | mimalloc |
|---|---|---|
| As it is built | 22.7 | 21.6 |
| One unit of code generation for each crate of the path | 22.0 | 23.4 |

That is how much two clusters differ anyway. The second build took 154 s beside the first one's 131. The C library with huge pages and larger caches gave 21.5 against 22.7. Fat LTO was not tried.
Under 100 volumes, two or four workers and polling for 60 µs gave 28.3 to 29.2 against 28.8, and copying on the loop 27.2.

mimalloc's [eighth under 100 volumes](urgent-first.md#the-allocator) was not measured again. Its two open questions have answers. This is anonymous memory in MiB, from one run on a busy machine, with one volume and TLS:

| Three nodes; the gateway | New | 30 s after long writes, long reads and pages |
|---|---|---|
| The C library | 2, 2, 2; 1 | 29, 15, 22; 11 |
| mimalloc without huge pages | 3, 3, 3; 3 | 22, 34, 22; 17 |
| With them | 17, 17, 17; 17 | 87, 60, 62; 44 |

**It stays out, because the last row is hard to avoid.** The crate's feature `no_thp` turns huge pages off for the whole process and its children.
`MIMALLOC_DEFINES=MI_NO_THP=1` only stops it asking for them. `cargo install --git` would not read that from the repository, and a kernel with huge pages set to `always` should give them anyway. Neither was tried.

## What stands in the way

1. **23 µs of bookkeeping for a page on one thread of each node.** 80,000 a second allow 12 for everything. That takes several loops for a disk, or far less state for a group.
2. **The gateway's loop,** from about 30,000.
3. **A fixed number of workers.** One that polls carries many chunks with 29% less processor time, and a hot chunk's leader needs three. A rule that adds a worker only when one is saturated could have both.
