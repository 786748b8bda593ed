# 573. An owner that could not use its turn kept all others from theirs

## How it showed
In seed 3100000000217 of the simulator, two volumes saturated disks of 8 to 10 MiB/s, and a dead node's replica was not rebuilt in a minute (C13).
The new replica's node took no piece for 8 s, so passes failed. Another volume's small write waited there for over a second (C24).

## Cause
A round of the scheduler ended only once every waiting owner had used its deficit. One owner waited because its own window was full, and so never used it.

## Fix
A round ends after 50 ms at the latest (`node/src/schedule/flows.rs`). So turns alone never hold resyncs under 2.5 MiB/s, or a volume under 5.

## Test
`an_owner_that_cannot_use_its_turn_slows_the_others_and_does_not_stop_them` in that file. That seed and 3100000001161 failed before the fix and pass since, as did 150 with saturated disks.

In the second seed a pass of 8 MiB now takes about 5 s, where it took 8 to 12. That is still under the 2 MiB/s for which [a leader slows its writes](../../docs/internals/architecture.md#a-copy-under-load).
So on disks this slow a rebuild ends only if the log holds what is written during a pass.
