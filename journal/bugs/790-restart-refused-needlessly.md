# 790. A service's restart can be refused although the volume has had no other owner

**This bug is open.**

## How it showed
An independent test of the fixes of [770](770-fenced-service-is-restarted.md) and [784](784-restart-of-a-cut-off-service.md) found it, and 0.2.0 does not have it. `parvol-attach@` does not restart if a snapshot falls between its stop and its start, or if it ended before it got the answer to its own attachment.

## Cause
Both take an epoch, and the service takes any later epoch for another owner's. The fixes stay, since the bug that they ended lost data.

## Fix
None yet. The manager would have to record the latest epoch that had an owner, and that owner's process.
A fresh `--resume` that a snapshot overtook failed too. It now looks again.

## Test
`known_issue_a_snapshot_during_a_restart_passes_for_another_owner` in `parvol/tests/resume.rs`.
