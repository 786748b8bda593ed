# 76. Two full followers that are both behind let no new leader serve

**This bug is open.**

## How it showed
Seed 383810002387 of the simulator ([36b](36b-stalls-in-the-simulator.md)). All three voters are up, and each follower lacks more than its headroom
holds. After the next election the chunk answers nothing. This breaks C7 and C11.

Seed 472517010167, at 1f5ef15, shows that no election is needed. Six writes of 1 MiB reach the two followers in different orders. Each has stored
three when it finds that its file system is full, neither copy is cut short, and trims wait under a leader that still serves. Both stores had far more capacity
than their file systems had room, and a store counts its capacity as room until its file system refuses it.
Seed 649302017002, at 760372a, ends in the same state for the same reason.

The model's walk 2,000,610,245, at 486b441, ends with two full followers that are behind, one of them a suspect.

## Cause
A seal needs one follower with the whole log, and neither may have its copy cut short. Each holds a write that the other lacks, or one of them
has been rolled back and so may have held any. The second form came with the fix of [bug 3](03-write-on-one-disk.md): such a follower used to be cut
short and cleared, while what it had forgotten was on one disk.

## Fix
Not fixed. Nothing is lost, and the chunk goes on when a follower's node is given room.

The commonest way into this state is closed: a follower that knows that it is short of room no longer stores writes beyond holes that it could not fill
([bug 105](105-last-room-spent-beyond-holes.md)). It remains for followers that have such holes already when they lose their room.
A node also no longer promises room that its file system lacks, which is how the last two seeds began, and one with standby room promises only blocks that its file has ([bug 1402](1402-promises-without-blocks.md)). [No bound on writes](../standby-room.md) that was tried ends the rest.

## Test
In `model/tests/scenarios/known_issues.rs`: `known_issue_two_full_followers_that_each_hold_what_the_other_lacks_seal_no_term`,
`known_issue_two_full_followers_that_each_hold_what_the_other_lacks_take_no_trim` and `known_issue_two_full_followers_of_which_one_was_rolled_back_seal_no_term`.

## What did not work
These were rejected by argument, and not built.
- Sending each follower only what the other holds. That is done already if it fits the headroom, and here it does not.
- Counting a learner with room as the second holder, so that a follower may be cut short. The entry that adds the learner cannot commit first. A later
  merge may drop that entry, and the learner may then be deleted with the only second copy.
