# 753. What a backup uploaded after its deletion was never removed

## How it showed
Found by an independent test of backups, on 0.2.0. A volume's only backup was deleted while it ran, and its command was stopped later. 24 MiB of packs stayed for good.

## Cause
That of [bug 747](747-deleted-backup-returned.md): only a `deleted` record makes objects garbage, and it had been removed.

## Fix
The record stays, so the next deletion or pruning frees them. Removing objects whose writer has no records was not chosen, since a record that cannot be seen would then cost data.

## Tests
`a_running_backup_that_is_deleted_and_then_killed_neither_returns_nor_keeps_its_space` in `backup/tests/backup/interleavings.rs`.

## Cost
What 0.2.0 has leaked stays.
