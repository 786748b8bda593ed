# 292. A replica took itself for diverged, and its leader could not reset it

## How it showed
In seed 20,008,079, one voter was dead, one was log-only and the third had restarted. The owner vouched, and the log-only one won 79 elections without ever serving.

## Cause
The restarted voter held an entry that an ordinary election had made a no-op while it was away. After a restart it cannot tell which of its entries it has applied.
The offered term history was of a later era and dropped that entry, so it refused to join. Only a complete leader can reset a replica.

## Fix
An election in an entry's own period, so with no vouch or `node trust` since, keeps it if it was committed. So if the offered term history shows one that follows the replica's own term, the replica has applied
nothing that is dropped. Its applied prefix and its foreign blocks are still checked, since a later leader may have sent them.

A voter that has really diverged still waits for a complete leader. So does one whose doubtful entry a vouched election has dropped, or whose ordinary election left no entry and so no trace.

## Test
`one_whose_orphan_was_dropped_before_the_vouch_is_not` in `model/tests/scenarios/restores.rs`, which failed before the fix.
