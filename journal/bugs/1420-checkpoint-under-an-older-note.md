# 1420. A resync's checkpoint could pass for one of an older term history

## How it showed
The developer who fixed [bug 1310](1310-log-only-replica-is-mended.md) found it by reading. No run has shown harm from it.

## Cause
A replica replaced its note of foreign blocks only by one of a later slot. Suppose that one leader's resync brings a block past a hole, and the next leader makes that hole a no-op.
If that leader's checkpoint lay between the two, the note still named the old term history. After a crash before it joined, the replica took itself to have applied the entry in the hole.

## Fix
It restates the note in the leader's term history when it takes such a checkpoint (`note_checkpoint` in `group/divergence.rs`).

## Test
`a_checkpoint_past_a_dropped_write_is_not_taken_to_show_it` in `model/tests/scenarios/mending_when_full.rs`.
