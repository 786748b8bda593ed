# 156. After a recovery, two voters never heard of the third

## How it showed
Twice in 1,700 seeds a chunk stalled for good with every node up. One voter had missed a move, and another was restored to before it, together with the metadata.

## Cause
Only the newcomer could win, and the other two ignore a node that neither their logs nor their assignments name. A rebuilt record gave no assignments until a leader had agreed with it.

## Fix
A record without a leader is also verified if all of its target report, none knows of a later move, one has missed this one, and every leaving member's node is up.

## Test
`a_chunk_serves_after_a_recovery_although_only_its_newcomer_knows_of_a_move` in `sim/tests/scenarios/`, which failed before the fix.
