# 781. An idle mount never stopped if it had a copy, or a directory above it was renamed

## How it showed
An independent test of the mount found it. The log said that the mount was busy.

## Cause
It took the last mount of its device for its own, and later looked for that under its old path.

## Fix
It takes the one at its mount point, follows it by its id, and unmounts and grows it at its present path.

## Test
The two tests named `an_idle_mount_stops_` in `parvol/tests/mount/stop.rs`. Both failed before the fix.

## Cost
None.
