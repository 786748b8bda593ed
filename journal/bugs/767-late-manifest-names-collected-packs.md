# 767. A late manifest could name packs that had been collected

## How it showed
An independent test of backups suspected it from reading 0.2.0, and a mock server showed it. Two commands finish one backup, and only the slower shares packs with the base.
The base is deleted between their manifests. On a server that ignores `If-None-Match`, the second replaces the first, and the confirmed backup cannot be restored.

## Cause
A deletion kept only what the present manifest uses. Looking before the write narrows that window, and cannot close it. A file system without hard links has it too.

## Fix
A deletion keeps what any table of a backup that is not deleted uses. A command writes its table and then looks for a manifest, and a deletion sees the manifest and then lists the tables. So one sees the other.

## Tests
`a_server_that_lets_a_late_manifest_replace_the_first_loses_nothing` in `backup/tests/backup/s3.rs`.

## Cost
What only the losing table uses stays until that backup is deleted.
