# 1071. Copies of disks that asked at the same moment were all admitted

## How it showed
An independent test of the fix of [bug 703](703-copied-disks-give-two-owners.md) started the three copies together. It got a stale read and two owners in 1 run of 14, and in 2 of 11 with the manager behind a delaying proxy.

## Cause
The heartbeat that admits a copy may list only changes, and the manager then asks for a complete one. For that round trip its last report was the original's, whose replica votes. The guard took that for the copy's.

## Fix
A report counts only if it has the trust id of the node's record (`heard_as_recorded` in `cluster/unproved_moves.rs`). It costs nothing.

## Test
`the_originals_last_report_does_not_speak_for_the_first_copy` in `manager/tests/repair/unproved_moves.rs`.
