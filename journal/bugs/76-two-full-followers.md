# 76. Two full followers that are both behind let no new leader serve

**This bug is open.**

## How it showed
Seed 383810002387 of the simulator ([36b](36b-stalls-in-the-simulator.md)). All three voters are up, and each follower lacks more than its headroom
holds. After the next election the chunk answers nothing. This breaks C7 and C11.

Seeds 472517001514 and 472517013282 end in the same way. Seed 472517010167 shows that no election is needed: each full follower holds a write
that the other lacks, neither copy is cut short, and trims wait under a leader that still serves.

## Cause
A seal needs one follower with the whole log, and neither may have its copy cut short. Each holds a write that the other lacks, or one of them
has been rolled back and so may have held any. The second form came with the fix of [bug 3](03-write-on-one-disk.md): such a follower used to be cut
short and cleared, while what it had forgotten was on one disk.

## Fix
Not fixed. Nothing is lost, and the chunk goes on when a follower's node is given room.

## Test
In `model/tests/scenarios/known_issues.rs`: `known_issue_two_full_followers_that_each_hold_what_the_other_lacks_seal_no_term` and
`known_issue_two_full_followers_of_which_one_was_rolled_back_seal_no_term`.

Seed 281312004096, at 1f5ef15, ends in a state like this: a drain waits beside two full followers that are behind, of which one is a suspect. Its trace was not read.
