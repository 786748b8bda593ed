# 78. Takeovers and trims wait beside an incomplete replica after about 8,000 elections

**This bug is open.**

## How it showed
Only in the model, with a lineage that may recall a few terms in place of 8,192. One follower is incomplete. The other is down, or has been
rolled back and has no room for its copy. Once the lineage is overgrown, the chunk takes only reads and changes of members. This breaks C11.

## Cause
It came with the fix of [bug 2](02-forgotten-term.md). The lineage must stay small enough to save, and its oldest terms may name the only second
copy of some entries. So the leader adds no more terms that have entries.

## Fix
Not fixed. Nothing is lost, and the chunk goes on when either follower has caught up or is replaced.

We tried counting a log-only voter towards the majority that lets old terms go, once it has released the last write. The terms that are left then hold only fences and trims.
The model then lost the chunk with the leader's disk. Without those terms the log-only replica cannot send the absent one its entries, and it has no blocks for a resync.
A fix needs a resync that a log-only replica can send: its checkpoint and the trims. A higher limit would only move the stall.

## Test
`known_issue_a_takeover_beside_a_log_only_replica_waits_once_the_term_history_is_overgrown` in `model/tests/scenarios/known_issues.rs`.
Walk 2,000,001,981 reaches the form with a rollback. The model's `awaits_rolled_back_voter` lets that pass, if the run is sound once there is room.
