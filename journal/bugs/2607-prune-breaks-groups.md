# 2607. Pruning kept halves of a group's nights, and deleted the whole ones

## How it showed
An independent test of the operator's tools ran the nightly recipe on two volumes with `--keep 3`, and stopped the backup in its second volume on two nights. The next pruning left one night that could be restored, of four.

## Cause
Each volume's backups were counted by themselves.

## Fix
A backup expires only when enough later ones are stored whole for every volume that has a backup of its instant there, finished or not. The identities say which those are, so it holds for the backups of 0.4.0 too.

Each backup now also records its group, and a restore warns if it leaves a member out. Counting by that record lost: 0.4.0 wrote none, and members that go to different URLs with `--alone` would never count.

## What it costs
Pruning reads the records of all volumes at the URL, and checks the other members' objects. When a volume leaves a group, the last nights that had it stay, with a warning, until its backups are deleted.

## Test
`a_group_always_keeps_as_many_whole_nights_as_it_was_told_to_and_no_more` in `backup/tests/backup/retention.rs`.
