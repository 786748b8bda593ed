# 45. An old image of a node votes if the metadata is restored to the same moment

## How it showed
Node 3 is down. Node 2 is stopped cleanly, and its disk and the metadata are backed up. It runs again and acknowledges writes with node 1.
Both backups are restored while node 1 is down, and nodes 2 and 3 serve the data from before those writes. This breaks C9 and C16.

## Cause
The restored metadata holds the clean-shutdown mark that vouches for the restored disk, and no running node has seen anything later.

## Fix
Every running process is exactly as it was at the moment of the backup, when serving was right. So only giving up the mark helps, and it is gone: a node that was
shut down cleanly is untrusted like any other. The owner does not vouch here, because its session ended with the manager.

## Test
`an_old_image_does_not_vote_although_the_metadata_is_restored_to_the_same_moment` (`parvol/tests/disks/copies.rs`). Its steps read the old data from 0.1.0.
Now the owner's read and a takeover both wait, and the later write is read once node 1 is back and the metadata is recovered.
With a start that keeps its replicas trusted, and without the `node trust` that its setup then does not need, it fails at the takeover.
