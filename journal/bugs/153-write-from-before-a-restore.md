# 153. A write from before a gateway's restore can land on a later one

**This bug is open.**

## How it showed
Once in 2,500 seeds whose restores could take no time. A gateway sent some writes and was set back with its memory. It then got an overlapping trim acknowledged, and one of the
forgotten writes arrived after that. The next owner read the forgotten write.

In one later seed a forgotten write was undecided for seconds, and the restored gateway read it as absent before it landed. C5 allows that of a write in flight.

## Cause
The two copies of the gateway share an epoch, and neither names the other's commands as predecessors. The restored one notices only when a number that it uses is already taken.
So a forgotten write must still be in the network, or unread by the leader, when the restored machine writes to the same place, and no forgotten write with the new one's number may have arrived.
The forgotten write was never answered. Once it has landed, the gateway stops at its next read or check of that chunk.

## What would fix it
The leader would refuse a command that overlaps an admitted one which it neither has in `acked` nor names with its fingerprint. A live gateway asks again, and a forgotten one never does.
That costs a scan for each write, and was not built.

## What to do
Do not resume a gateway from a snapshot of its memory. Boot the machine, which takes a new epoch.

## Test
`known_issue_a_write_that_was_sent_before_a_gateways_restore_lands_on_a_later_one` in `sim/tests/rollbacks.rs`. In seeds, a gateway that had requests in flight loses its connections and stays off for 2 s.
It is replaced instead if a leader is then paused or has undecided entries.
