# 116. After a recovery, a chunk's repair waited for a copy that did not exist

## How it showed
Seed 429048002291 of the simulator, at 5f33fd9, with `copies_per_node = 1`. A recovery called off a move that the group had just finished, so the target
named a voter that the group had removed. The chunk served from three voters, but its move never ended, and its leader's node could begin no other copy (C13).

## Cause
Each move counts as one copy from its leader, unless the group has refused the target's last member. A recovery can name a removed voter in any place.
The move then counted against the limit that its own correction had to pass.

## Fix
A move counts as a copy only if the group has refused no member of its target.

## Test
`a_removed_voter_that_a_recovery_names_does_not_count_as_its_leaders_one_copy` in `manager/tests/repair/recoveries.rs`.
