# 2040. In the waived mode, a flood of urgent writes gets more than its share

**This bug is open.** It loses nothing, and starves nobody.

## How it showed
Two volumes write to the same slow disks: one 8 KiB at a time with 1,024 in flight, all marked as urgent, and the other 12 KiB with 128. [C24](../../docs/guarantees.md#c24-volumes-share-fairly) promises equal shares, and the test allows 1.5 to 1.
Under seeds 1 to 4 at 8d4d0f7d, the first gets 1.7 to 1.8 times the other's share in the waived mode. In the safe mode it gets 1.4 to 1.48, which only just passes.

## Cause
Not traced, and no fix has been tried. Neither is it known which change brought it.

## Test
`known_issue_urgent_writes_gain_in_the_waived_mode` in `node/tests/scenarios/sharing.rs`. It and `urgent_writes_gain_nothing`, which is now always in the safe mode, have the same load and the same limit as before.
