# 2603. A backup that was resumed after a `rekey` had only the old key

## How it showed
An independent test of the operator's tools interrupted a backup, changed the key, and repeated the command with `--key-file new.key`. That succeeded, and the new key opened no backup. A backup that ran during the `rekey` did the same.

## Cause
The manifest took the start record whole, with the wrapping of the time when the backup first began.

## Fix
Just before the manifest, the command asks the managers for the volume's wrapping, by its id. It writes the [key record](../key-records.md), and puts that wrapping in the manifest, where 0.4.0 finds it too. So no interruption leaves a complete backup without it.
If no manager answers then, the backup has the wrapping that this run began with, and says so. Failing would have made each long backup depend on a manager at its last moment. `rekey` therefore speaks of a `backup create` that is started after it.

## Test
Those of [bug 2601](2601-deleting-a-backup-locks-the-others.md).
