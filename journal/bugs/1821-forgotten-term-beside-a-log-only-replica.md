# 1821. A very old disk does not rejoin beside a log-only replica

**This bug is open.** It loses nothing.

## How it showed
The model's long walks found it. Walks 3,000,014,599, 3,000,019,590 and 3,000,034,515 stalled with all hosts up. One disk was restored from a copy that is older than several vouches,
and another replica is full and log-only. In one walk writes wait. In the other two the leader cannot seal its term, and the chunk answers nothing.

## Cause
The leader has forgotten the terms of the old disk's entries, since every member had durably applied them before the restore. The product keeps a term for eight further terms or 16,384 slots, whichever ends first.
So the old disk cannot tell whether a vouched election has dropped one of its entries, and waits for a reset. The leader resets a replica only if a majority without it is complete
([bug 700](700-sound-replica-erased.md)), and the log-only one has no room to become so.

## Fix
Not fixed. Room on the full node ends it. These were rejected by argument, and not built.
- Resetting it anyway. In walk 3,000,019,590 its blocks reach further than the log-only replica's, so it may have the only second copy of a write.
- Recalling more terms. A backup can be older than any bound.

Staging the leader's blocks beside the old ones would end this and [bug 705](705-diverged-replica-waits-for-the-third.md).

## Test
`known_issue_walks_stall_with_a_disk_of_a_forgotten_term_beside_a_log_only_replica` in `model/tests/scenarios/long_walks.rs`. It then gives room, and demands every write back.
