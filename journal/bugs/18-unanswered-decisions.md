# 18. Overtaken decisions leaked a leader's memory

## How it showed
A leader kept about 130 bytes for each `Abort` or `Decide` that a later decision had overtaken, until it was deposed.

## Cause
The ledger had no answer for such a command, and the node remembers a command's caller until it answers.

## Fix
Every command that is applied is answered. An overtaken one has stored nothing, so its answer is *abort*.

## Test
`a_decision_that_a_later_one_has_overtaken_is_answered` and `commands_with_extreme_fields_are_all_answered_and_stay_within_the_volume`
in `node/tests/scenarios/hostile/commands.rs`. Without the fix, both found commands that were never answered.
