# 151. A restored gateway's overlapping writes were applied in the wrong order

## How it showed
A wrong answer in one of the first 700 seeds with restored gateways. The gateway sent three writes to one page. The second failed and stopped it, as intended. The first and the third were
acknowledged, and the next owner read the first. 0.1.0 does not notice a restored gateway at all.

## Cause
The third write named only the second as its predecessor, since that one follows the first. But the chunk held a forgotten command under the second's number, and none under the first's.
So the leader admitted the third at once, and the first when it arrived on its slower connection. Fingerprints are compared only in the answers to duplicates, and neither of these was one.

## Fix
A command names every unanswered command that it overlaps. Each of those is then either ordered before it or, if its number is taken, never applied.
A command may now name 64 others and not 16, so at most 65 writes to one page are in flight, where there was no limit. Further ones wait in the gateway.
Two trims still rely on a chain, since their order changes nothing. Without that, thousands of stalled trims of one sector were cancelled only 17 at a time.

| Rejected | Why |
|---|---|
| Compare fingerprints in the answer to a probe, before anything is sent again | A connection that was unused since the snapshot still works, and needs no probe. |
| Compare them in every answer | It fails the third write and still lets the first land on it, and every write would pay. |

## Test
`a_restored_gateways_writes_keep_their_order_around_a_forgotten_number` in `sim/tests/rollbacks.rs`, which failed before the fix.
