# 1781. On full disks, many overlapping trims that wait for a stalled write are refused only one at a time

**This bug is open.** It loses nothing.

## How it showed
An independent test of the fix of [bug 1581](1581-split-trim-lands-in-part.md) sent 200 such trims across a border. Only 25 were refused in 15 s, and a trim that would have made room waited for them all. That fix caused this.

## Cause
By reading, `refuse_trims_behind` considers a trim only once it withholds space, which the next one does only when it has advanced.

## What a fix needs
The refusal must be repeated until no such trim is left. [A patch](1781-blocked-trims-fail-in-turn.patch) does so, and has met neither the simulator nor real faults.

## Test
`known_issue_overlapping_trims_behind_a_stalled_write_are_refused_in_turn` in `client/tests/volume/full.rs`.
