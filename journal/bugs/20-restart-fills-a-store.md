# 20. A clean restart filled a half-empty store

## How it showed
After a restart, nodes with a thinly written volume went from 131 to 246 MiB used of 256. Writes stalled, and so did an election.

## Cause
After replay every change is unsettled. Too many unsettled blocks, and too many stale entries in the queue of changed leaves, were
treated like too many changes: each leaf was written, at 8 KiB apiece, where settling it would have cost nothing. Those pages could use all
the room and half of the journal's reserve. Once they had, each further page paused all work on the index for 200 ms.

## Fix
Each reason has its own queue in `index/work.rs`. Unsettled leaves are only settled. The queue of changed leaves is exact, so it never goes stale.
A page that takes more than it frees stops where clients' writes do, which the node tells the store (`Store::keep_free`). Its leaf is then
deferred: the changes stay in the journal, hold nothing up, and are written when there is room.

## Test
`store/tests/store/background.rs`: `a_restart_does_not_take_a_half_empty_stores_room` and `pages_wait_for_room_and_leave_what_the_owner_keeps_free`.
Before the fix, both ended with no room at all.
