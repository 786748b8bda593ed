# 1075. At level 1, a replica that may have diverged waits for the third voter

It is a cost of the guard of [bug 700](700-sound-replica-erased.md), and was known when that was made.

## How it showed
A leader crashes with a page that no follower got, and a vouched election drops that page. The old leader returns while the third voter is down and behind.
The chunk waits until that voter returns, or the level is raised.

## Cause
A mend needs level 2, since 0.2.0 would misread what it saves. A reset could leave acknowledged writes on one disk. 0.2.0 reset the replica, and served.

## Fix
That of [bug 1074](1074-two-diverged-at-level-1.md): a mend no longer needs level 2.

## Test
`at_level_1_one_that_may_have_diverged_serves_without_the_third_voter` in `model/tests/scenarios/mending.rs`.
