# 2602. Backups from before a rename never took a new key

## How it showed
Two independent tests, of the operator's tools and against outside reports, made a backup, renamed the volume, changed its key and made another backup. The new key did not open the first, although the manual let the old one go.

## Cause
A restore sought wrappings only under the backup's own volume name.

## Fix
[Key records](../key-records.md) are filed by the data key's id. If none opens, the records under every name are searched, which serves repositories of 0.4.0.

## Test
Those of [bug 2601](2601-deleting-a-backup-locks-the-others.md).
