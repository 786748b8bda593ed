# 14. One command made a volume impossible to attach

## How it showed
After an `Abort` that named the greatest possible border write, every later write across that border was refused, and then every attach.
After a `Prepare` in the last chunk, every takeover waited for a chunk that did not exist.

## Cause
Nothing checked a `BorderId`, or that an intent had a chunk to decide it.

## Fix
A leader checks both ([protocol.md](../../docs/internals/protocol.md#cross-chunk-writes)). An owner can still overtake its own intent with a decision
of its own epoch, so a takeover's `Abort` now has an answer in that case.

Two more ways to keep a successor out were found meanwhile. An owner could keep the window and the queue of waiting requests so full that
the fence was always refused, so a waiting fence now has priority. And it could force a hundred elections a second with `Lead`, so a
replica now follows that at most four times a second.

## Test
`node/tests/scenarios/hostile/commands.rs`. Without the fix, two tests ended with "the next owner fails: Refused", and one with "the next
owner waits for chunks [1]". In `floods.rs`, the fence found no place, and there were 206 elections in two seconds.
