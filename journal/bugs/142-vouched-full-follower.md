# 142. A full follower that the owner had vouched for could never join

## How it showed
One node is dead, one restarts, and the third is full and behind. The owner vouches and a leader is elected, but the chunk answers no read. This breaks C9 and C11.

## Cause
The full node had lost both peers, so it was untrusted too. It can join only if its resync is cut short. An untrusted replica refused that, on the ground that it is of no use
until every voter answers. Vouching had made that false.

## Fix
A replica that holds a vouch for the leader's term is treated as a trusted one in that decision. If it really was restored, the chunk may then have only one complete replica until room is made.
Its blocks are not read meanwhile, so no answer is wrong.

## Why it is not forbidden
Taking this back was tried: both `would_refuse` and `consent_to_skip_blocks` went by `untrusted` alone ([the patch](../vouched-log-only.patch)). 3,000 vouching walks and 123 of the simulator's seeds with small disks passed, so the case is rare.
It was not kept, because it adds no copy. The rollback took the second copy of the later writes, and the full disk has no room to get it back, whether the chunk waits or serves.
A log-only voter admits no write either. Waiting would only hold up the trims that make that room.

## Test
`a_new_leader_knows_what_the_dead_one_held_even_after_its_own_restart` in `node/tests/scenarios/full_and_failed.rs`.
