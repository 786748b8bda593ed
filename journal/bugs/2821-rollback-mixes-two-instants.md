# 2821. A rollback mixed two instants

## Who found it
An independent test against the reports of other systems.

## How it showed
`volume rollback db@before wal@before` took two snapshots that had been made one after the other, without a word. The data was then at commit 2 and the log at commit 1. `backup restore` refuses the same pair.

## Cause
Nothing compared the snapshots. The command warned only if a member of a group was left out.

## Fix
The manager refuses snapshots with different ids, unless the request has `different_instants`. It does so in the manager, so that the API is covered too. A rollback that has begun on all its volumes may be repeated without the option, since it must be able to end.

## Test
`snapshots_of_different_instants_are_taken_only_if_they_are_meant` in `parvol/tests/copies/rollbacks.rs`.
