# 1700. A restored voter that was vouched for gave up its blocks beside a log-only one

## How it showed
The simulator, seed 2518648000165 ([bug 1525](1525-seeds-that-fail-after-standby-room.md)): "node 5 gave up command Seq(1) of chunk 3/0, which only its leader holds".
Nothing was lost, but only one disk still had readable blocks. The fixes of bugs 1307 and 1310 were suspected, wrongly. 0.2.0 has the same rule, and the guarantees listed its result as a limit.

## Cause
1. Node 3 was away. Node 5 led, and made node 4 log-only, since 3 and 5 held all of its blocks.
2. Node 5's disk was restored from an older copy. Node 3 returned, and the owner vouched for all three.
3. Node 3 was elected. Before it heard from node 4, it cut node 5's resync short, on the strength of node 4's report from an earlier term.

Two followers cannot rely on each other, because the second holds an entry that the first lacked, and refuses. Here the second had forgotten that entry.
A silent voter counted for nothing beside an untrusted follower, but not beside one that was vouched for.

## Fix
The leader knew that node 5 had once held slot 1023, and now held only 710. Beside an untrusted follower that holds less than it once reported, a silent voter now counts only if it is known to have lacked nothing (`may_have_relied_on` in `consensus/src/group/redundancy.rs`).

| Rejected | Why |
|---|---|
| Treating every vouched follower as in doubt | A full node that has only restarted could not stand in for a leader that died under load (C11). |
| Waiting only for a voter whose link is up | It hides this seed, but a log-only voter may also be down. |

## Cost
A chunk waits if one replica is both restored and full, and another is absent and was behind. Room or that node's return ends the wait. The path of a write is unchanged.

## What remains
A disk may be restored to a moment after all that the new leader has heard of it. To that leader it looks exactly like a former leader that crashed before it had synced its last entry, which must be allowed to join. The guarantees keep that part of the limit.

## Test
`a_restored_voter_that_is_vouched_for_keeps_its_blocks_beside_a_silent_one` in `model/tests/scenarios/restores.rs`.
