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
On three nodes and 30 chunks, with TLS, a read took 4.1 TCP segments at depth 4 and now takes 2.9. At depth 1 it takes 6 and at depth 64 about 1, as before. These are single runs on a busy machine.
