# 45. An old image of a node votes if the metadata is restored to the same moment

**This bug is open.**

## How it showed
Node 3 is down. Node 2 is stopped cleanly, and its disk and the metadata are backed up. It runs again and acknowledges writes with node 1.
Both backups are restored while node 1 is down, and nodes 2 and 3 serve the data from before those writes. This breaks C9 and C16.

## Cause
The restored metadata holds the clean-shutdown mark that vouches for the restored disk, and no running node has seen anything later.

## Fix
Not fixed. Every running process is exactly as it was at the moment of the backup, when serving was right. Only giving up the mark would
help, and then no machine could vote at once after a clean shutdown. Rebuild metadata with `parvol manager recover`, and do not restore it.

## Test
`known_issue_an_old_image_votes_if_the_metadata_is_restored_to_the_same_moment` (`parvol/tests/disks/copies.rs`) reads the old data.
