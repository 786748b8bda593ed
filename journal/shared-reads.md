# An owner's reads share a round

## The problem
A read was six messages, of which four confirm the leader. A round serves all the reads of one chunk that arrive together, but a volume that is spread over many leaders has about one read for each round.

## The rule
A leader refuses an owner whose answered commands it lacks. So only a later owner can make a read stale, and that writes only once it has fenced every chunk. Any call that is made after the read, and that any chunk's majority confirms, therefore confirms the read.

| Question | Chosen | Instead of |
|---|---|---|
| What confirms | The last short read of each step keeps its round, for those before it. Later writes and probes count too | A probe of its own, as in the prototype. That adds messages, makes a read wait for up to two rounds, and needs a threshold of depth |
| A chunk without a majority | After 2 ms a read that has its data probes its own chunk | One probe that moves from chunk to chunk every 25 ms |
| The owner has been fenced | That probe's refusal is the read's | Sending the reads again with rounds |
| Who shares | A gateway in the waived mode | Every gateway. The model shows that one which is resumed unnoticed reads old data from a deposed leader, so a single resume would change an answer |

So **a gateway on a virtual machine gains nothing** unless it has VMClock or `never_restored`. The nodes' mode does not matter. A lone read is unchanged, and a read in a batch takes as long as the slower of itself and the one that confirms it.

`testing/model/src/shared_reads.rs` takes consensus as given, and lets any past leader serve the read. Each of its four rules is needed. The node's `scenarios/shared_reads.rs` has a deposed leader that does give old data when the confirmation is left out.

## What it gains
Checked 16 KiB reads of volumes of 30 chunks, with TLS and stores in memory, on an otherwise idle machine of 32 virtual AMD EPYC cores. These are the medians and ranges of three runs, in turn with a550c00c.

| Nodes, volumes, depth | Thousands a second, before | After | Nodes' CPU a read, µs | TCP segments a read |
|---|---|---|---|---|
| 3, 1, 1 | 4.1 (4.0 to 4.6) | 4.4 (4.1 to 4.6) | mostly polling | 6.2, then 6.1 |
| 3, 1, 4 | 13.5 (12.3 to 13.8) | 12.5 (12.1 to 12.9) | mostly polling | 4.6, then 2.8 |
| 3, 1, 64 | 67 (60 to 72) | 63 (62 to 65) | 94, then 99 | 1.4, then 1.0 |
| 30 on 12 cores, 10, 64 | 67 (67 to 75) | **86** (84 to 89) | 178, then **138** | 4.2, then 2.5 |

On three nodes it gains nothing, since rounds already share packets there. The medians at depths 4 and 64 are 6 to 7% lower, which is within the earlier range but may be the wait for the confirming read.
The goal of 80 µs at thirty nodes is missed. A step has few reads when a gateway keeps up, so many still keep their rounds: the prototype's separate probe reached 2.1 segments. It was not built again for comparison.
