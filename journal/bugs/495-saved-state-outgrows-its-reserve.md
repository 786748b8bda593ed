# 495. An owner can make a saved state longer than the reserve counts it

No harm was shown.

## How it showed
An independent review cancelled commands 64k − 1 and 64k for every k, in two epochs. That made a replica's saved state 22,881 bytes long, and the list of
[361](361-repeated-trim-after-a-restart.md) can add up to 4 KiB. [The reserve](../../docs/internals/format.md#the-reserve) counts each state at 16 KiB, of which 4 were meant for entries without a payload.
Full nodes survived the review's run.

## Cause
A state records which commands the last two owners have sent. Cancelling every 64th was taken to make that record longest, and gives 13,661 bytes.

The reserve grows once a node's states together exceed their allowances. A node that is already full has no space to add to it, so its journal has less than the reserve is meant to guarantee.

## Fix
The two bitmaps of an owner, done and cancelled, were lists of varints, and took up to 29 bytes for 64 numbers. Now they are stored together in base 3, at 14 bytes for 64
(`consensus/src/stored_commands.rs`). So both owners take just over 14 KiB at most, whatever the numbers. No encoding could do with less than 12.7. The usual state is about as short as before.

Entries without a payload come on top, and so does what a hole in the log adds while it lasts. The reserve is eight times the 16 KiB, and a full store checkpoints without a pause, which needs 16/3 times its state.
So there is room for 24 KiB a replica. That is from reading `store/src/checkpoint.rs`. Only a hole of hundreds of slots, each with a command from another word, could pass that, and it would have to be open in most of a node's replicas at once.

## What was rejected
- Counting each state at 32 KiB. A full store of 0.1.0 with 2,048 replicas would find all its headroom taken by the upgrade.
- Letting an owner number fewer commands past an unanswered one. A database's log would wait sooner behind a write that is held up.

## Test
`no_owner_makes_a_saved_state_longer_than_the_reserve_counts_it` in `node/tests/scenarios/hostile/journal.rs` was the expected failure, with 22,874 bytes.
The tests of full nodes beside it now cancel the same commands.
