# 2625. A group's restore could not be repeated after a recovery

## How it showed
In an independent test of backups, `backup restore db@a db2 wal@a wal2` finished `db2` and was interrupted. The metadata was then recovered, and `status` said to repeat the command. Each repeat failed, since `db2` existed. No data was lost.

## Cause
A repeat knows a finished volume by the digest of what it was filled with. That was only in the manager's notes, of which nodes have no copy.

## Fix
From level 4 the digest is in the volume's record, which adds about 20 bytes to each replica's copy of a filled volume. It still counts only while the fill's epoch is the last that had an owner.

## Test
`a_restore_of_a_group_is_repeated_after_a_recovery_of_the_metadata` in `parvol/tests/copies/groups.rs`.
