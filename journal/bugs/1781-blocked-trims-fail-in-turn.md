# 1781. On full disks, many overlapping trims that wait for a stalled write are refused only one at a time

## How it showed
An independent test of the fix of [bug 1581](1581-split-trim-lands-in-part.md) sent 200 such trims across a border. Only 25 were refused in 15 s, and a trim that would have made room waited for them all. That fix caused this.

## Cause
By reading, `refuse_trims_behind` considers a trim only once it withholds space, which the next one does only when it has advanced.

## Fix
A trim that would take a refused one's place, in a chunk where that one held up space, is refused in the same pass if it too waits for the stalled write. It has sent nothing by then, so C4 holds as before.

## Test
`overlapping_trims_behind_a_stalled_write_are_refused_together` in `client/tests/volume/full.rs`, which was the expected failure. The fix has not met real faults.
