# 495. An owner can make a saved state longer than the reserve counts it

**This bug is open.** No harm has been shown.

## How it showed
An independent review cancelled commands 64k − 1 and 64k for every k, in two epochs. That made a replica's saved state 22,881 bytes long, and the list of
[361](361-repeated-trim-after-a-restart.md) can add up to 4 KiB. [The reserve](../../docs/format.md#the-reserve) counts each state at 16 KiB, of which 4 are meant for entries without a payload.
Full nodes survived the review's run.

## Cause
A state records which commands the last two owners have sent. Cancelling every 64th was taken to make that record longest, and gives 13,661 bytes.

The reserve grows once a node's states together exceed their allowances. A node that is already full has no space to add to it, so its journal has less than the reserve is meant to guarantee.

## Fix
None yet. Neither of these has been tried:
- Counting each state at 32 KiB. That would keep 256 KiB free for each replica, which is half of a node that has as many as it may.
- An encoding of the record whose longest form fits, or a limit on how scattered an owner's numbers may be.

## Test
`known_issue_an_owner_makes_a_saved_state_longer_than_the_reserve_counts_it` in `node/tests/scenarios/hostile/journal.rs` reads a state of 22,874 bytes from a node's store.
The tests of full nodes beside it still cancel only every 64th command.
