# 1464. An owner vouched for a copy of a disk at a new address

## How it showed
The [review of the proofs](../review-of-proofs.md) found that [section 4](../impossible.md#4-a-copy-of-a-disk-and-old-metadata) holds only at the original's address. The original is cut off, the owner vouches for its copy, and metadata from before that vouch then lets the original serve.

## Cause
Only the stored floor shut the original out.

## Fix
While a member's node has moved and that member has not been heard to vote, the manager names no target for the chunk, and an owner cannot vouch without one. It needs level 2.

## Cost
A disk that starts at a new address while another node of its chunk is down waits for that node or for `node trust`, even if the volume is attached. `status` says what to check first.
After a recovery of the metadata every node counts as moved until all its replicas have been heard to vote.

## Test
`no_owner_vouches_for_a_disk_at_a_new_address_until_it_has_voted` in `manager/tests/repair/older_disks.rs`.
