# 790. A service's restart was refused although the volume had had no other owner

## How it showed
An independent test of the fixes of [770](770-fenced-service-is-restarted.md) and [784](784-restart-of-a-cut-off-service.md) found it, and 0.2.0 does not have it. `parvol-attach@` does not restart if a snapshot falls between its stop and its start, or if it ended before it got the answer to its own attachment.

## Cause
Both take an epoch, and the service takes any later epoch for another owner's. The fixes stay, since the bug that they ended lost data.

## Fix
The manager remembers which epochs it took only for snapshots, and tells the last that may have had an owner. The service records each of its processes before that asks, and counts their attachments as its own.
A fresh `--resume` that a snapshot overtook failed too. It now looks again.

At first the manager kept that only in memory, which was [bug 1547](1547-restart-refused-after-a-new-manager.md).

## Tests
`snapshots_during_a_restart_neither_pass_for_another_owner_nor_hide_one` and `a_service_restarts_although_it_died_before_it_could_record_its_attachment` in `parvol/tests/resume.rs`.
