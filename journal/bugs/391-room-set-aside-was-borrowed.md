# 391. The store lent out room that it had set aside, and the node crashed

## How it showed
Seed 40001918 at 93d9048: "a payload is given to the store only when it has room", on a nearly full disk of 15 MiB. The write had not been answered, so nothing was lost.

## Cause
A leader sets room aside for an entry, and appends it once a peer has confirmed that it still runs. Only other payloads respected that. Compaction and the index borrow by the count of free blocks, which
included that room. In the seed, 752 blocks were free when 256 were set aside, and 157 when they were needed. The first guess was the zeroing of fresh space, but that store had none left.

## Fix
Room that is set aside counts as used, in the one function that every borrower asks. Zeroing asks nobody, and holds a segment for a while. So it now waits if that segment could be such room. That part is by reading: no test made it fail.

## Test
`compaction_leaves_the_room_that_is_set_aside` in `store/tests/store/space.rs`.
