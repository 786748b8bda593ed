# 75. A full follower that holds the only second copy of a write does not stand in

**This bug is open.**

## How it showed
Seed 484423005181 of the simulator ([36b](36b-stalls-in-the-simulator.md)). One voter is down. Another is full, has missed more than its headroom
holds, and has a write that the absent voter lacks. Takeovers, trims and new leaders wait, although a majority is up. This breaks C7 and C11.

## Cause
The chunk needs the full follower's log. To catch up without room it would have to give up its blocks, and that write would then be on one disk.

Two ways into this state were mistakes in the accounting of room, and are closed: [bug 117](117-room-of-entries-in-transit.md) and
[bug 119](119-restart-on-a-full-file-system.md). What a follower misses while it is away is now kept within its [standby room](../standby-room.md).
It can still miss more if that room is used up, if the leader's node has restarted meanwhile, or if something else fills its file system while it is away.
A store with standby room no longer loses room that it has reserved ([bug 1402](1402-promises-without-blocks.md)).

## Fix
Not fixed. Nothing is lost, and the chunk goes on when the absent voter returns or the full node is given room.

## Test
`known_issue_a_full_follower_with_the_only_second_copy_of_a_write_does_not_stand_in` in `model/tests/scenarios/known_issues.rs`.
