# 2823. A rollback or a rename overlooked a reader that was reporting

## Who found it
Independent tests of the operator's tools and of the limits.

## How it showed
A rollback in a manager's first second went ahead beside a reader, 7 or 8 times of 8. So did one beside 64 readers of snapshots and one of the volume. A rename has the same check.

## Cause
Readers report each second, and a new manager waited only for the nodes. The list holds 64, since it was made only to be shown.

## Fix
The manager keeps the last reader of the volume itself apart from the list. For a volume that is older than the manager, both commands wait until that has run for 4 s. They repeat the request by themselves.
This needs no new level. From level 4 it only spares a reader [its end](2822-rollback-changes-a-readers-bytes.md).

## Test
`a_new_manager_gives_readers_time_to_report` and `a_reader_of_the_volume_counts_although_readers_of_snapshots_fill_the_list` in `manager/tests/snapshots.rs`.
