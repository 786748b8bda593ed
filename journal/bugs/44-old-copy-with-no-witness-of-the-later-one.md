# 44. An old copy of a disk votes if nobody in reach knows of the later one

**This bug is open.**

## How it showed
Node 2 crashes while node 3 is down. Its disk is copied to another machine, is given its vote with `parvol node trust`, and acknowledges
writes with node 1. Those two and the managers then go down, and nodes 2 and 3 start on their old machines, of which node 2's has not
rebooted. They serve the data from before those writes. This breaks C9.

## Cause
The old machine's witness still matches its copy, and everything that heard of the later copy is down.

## Fix
Not fixed. The two nodes see exactly what they would see if both had merely crashed, and then they must serve without a manager (C12).
Erase or detach the old copy when a store is moved, or reboot its machine.

## Test
`known_issue_an_old_copy_votes_if_no_manager_and_no_running_peer_knows_of_the_later_one` (`parvol/tests/disks/copies.rs`) reads the old data.
