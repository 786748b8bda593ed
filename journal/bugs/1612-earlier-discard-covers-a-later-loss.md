# 1612. An earlier `node discard-lost-writes` gives up the writes of a later loss too

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 1 once had that command, and has not restarted since. Later it is paused, an older disk is trusted without it, and its replica is replaced.
When it returns, `status` never names that replica, the last holder of the lost writes. Without the earlier command it is kept and named ([bug 1126](1126-mistaken-trust-goes-unreported.md)).

## Cause
`is_given_up` holds for as long as the node's trust id lasts (`cluster/lost_writes.rs`), and `review` never takes a replica out of `doomed`.

## Fix
At level 2 a chunk's record stores the period of its last trust, and the revision at which that was stored (`cluster/periods.rs`). The command counts for the chunk only if it came later. A replica that must be kept is taken out of `doomed`.

The replica's retirement would be a stricter bound, but a record keeps nothing of retired members. The last trust also ends the first case of bug 1126.

## Cost
About ten bytes in the record of a chunk that has needed a trust.

## Test
`an_earlier_discard_covers_no_later_loss` in `manager/tests/repair/lost_writes.rs`.
