# Where a repository keeps wrapped keys

## The problem
A backup's records never change, so after a `rekey` an old backup opened only through the records of a later one. Three bugs ([2601](bugs/2601-deleting-a-backup-locks-the-others.md), [2602](bugs/2602-rename-strands-backups-on-the-old-key.md), [2603](bugs/2603-resumed-backup-keeps-the-old-key.md)) left backups that only a discarded key opened.

## Options
| Option | Verdict |
|---|---|
| Refuse to delete the last backup with a wrapping | Pruning would stop, and two deletions at once would each see the other's backup |
| Rewrite the old backups' records | Deleting and creating agree only because records never change |
| Only search all records, also of deleted backups | They are removed with the last backup of a name, and a nightly repository has thousands. It stays as the fallback for what 0.4.0 wrote |
| A key record that goes with the last backup of its data key | That removes something because a backup was *not* seen, under any name, while one may be starting |
| **A key record for each wrapping, by the data key's id, never removed** | Chosen. Its directory is no volume's name, so 0.4.0 ignores it, and it needs no new level |

Copies of a volume share its data key and count revisions apart, so a record names its volume. Any wrapping may open a backup, but only its own volume's is taken unasked.

## What it costs
- Some 300 bytes for each `rekey` stay when every backup is gone.
- A key that `rekey` once gave goes on opening the repository after the backups of its time have expired. Before, it stopped with the last of them. A stolen key called for a new data key already, since nodes' disks and etcd's history have old wrappings too.
- A restore of an encrypted volume with no key, or a wrong one, reads every record of the repository. At first one with no key read only the key records and its own name's, but in a repository of 0.4.0 that gave the discarded key after a rename.
