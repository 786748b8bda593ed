# 255. A gateway's two lives could decide a cross-chunk write both ways

## How it showed
Found by reading, while [153](153-write-from-before-a-restore.md) was fixed. A gateway's snapshot holds an unanswered `Prepare`. One life gets the answer and sends the `Decide`.
The other cancels the `Prepare` and drops the intent. Only the upper half is stored, which breaks C4.

## Cause
After a cancelled `Prepare` the gateway did not ask the upper chunk, since it knew of no `Decide`.

## Fix
If the answer shows that the `Prepare` took effect after all, the gateway sends `Abort` to the upper chunk and resolves as that says. It then waits for that chunk, as it would have
if the `Prepare` had been answered a moment sooner. If the `Cancel` took effect, no life can send a `Decide`.

The answer to a `Decide` or an `Abort` also always carries the sum of fingerprints. So a gateway does not take for its own a decision that its other life made under another number.

## Test
`a_forgotten_decision_does_not_tear_a_write_whose_prepare_was_cancelled_too_late` in `client/tests/volume/full.rs`.
`a_gateway_does_not_take_the_decision_of_its_other_life_for_its_own` in `node/tests/scenarios/restored_gateway.rs` fails without the sum.
