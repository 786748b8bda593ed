# 44. An old copy of a disk votes if nobody in reach knows of the later one

## How it showed
Node 2 crashes while node 3 is down. Its disk is copied to another machine, is given its vote with `parvol node trust`, and acknowledges
writes with node 1. Those two and the managers then go down, and nodes 2 and 3 start on their old machines, of which node 2's has not
rebooted. They serve the data from before those writes. This breaks C9.

## Cause
The old machine's witness still matches its copy, and everything that heard of the later copy is down.

## Fix
The two nodes see exactly what they would see if both had merely crashed. So they no longer serve in that case either: every start makes a node's replicas
untrusted, and the witness is gone. C12 now promises to outlast only one failure without a manager.

## Test
`an_old_copy_does_not_vote_although_no_manager_and_no_running_peer_knows_of_the_later_one` (`parvol/tests/disks/copies.rs`). Its steps read the old data from 0.1.0.
Now the owner's read and a takeover both wait, and the later write is read once node 1 is back.
With a start that keeps its replicas trusted, it fails at the takeover. The first owner still reads nothing stale, because a leader must hold all that it was promised.
