# 708. A restored leader removed the only holder of a write without asking it

## How it showed
A review of the documented limits found it, and the model confirmed it. A answers a write with B, and is resumed from an image of its memory. C notices nothing.
The manager moves B's replica, and the move ends before A has heard from B again. B's node then destroyed the only copy of the write.

## Cause
A leader compared its log with a follower's only when that one joined or returned. A resumed leader believes that it has done so. [Bug 640](640-rival-branch-replaced-as-stuck.md) covered only a fork that had been found.

## Fix
A leader compares its log with a voter's just before it proposes that voter's removal, unless the voter is lost.

## Cost
One round trip in each move. The first move away from a silent node waits for a probe. A holder that is lost at that moment is still removed.

## Test
`nor_does_it_remove_that_follower` in `model/tests/scenarios/roll_calls.rs`, which fails with `RemoveWithoutRollCall` planted.
