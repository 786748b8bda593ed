# 191. A vouch for two log-only replicas could stall a chunk for good

## How it showed
In one of the model's 40,000 vouching walks. One replica was log-only, and a second was restored to an image from when it had been. The owner vouched for those two.
When the third returned, the chunk never served again, even with room and the operator's trust.

## Cause
Their election dropped an entry that the third may have applied, so that one refused to join. Only a complete leader resets a replica, and the third was the only complete one.

## Fix
A vouch elects only if one of its voters is complete. Two log-only replicas cannot serve anyway.

## Test
`a_vouch_elects_only_if_one_of_its_voters_has_its_blocks` in `consensus/tests/interleavings/vouching.rs` checks the rule. No test spells out the whole stall.
