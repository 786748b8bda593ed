# 225. A new disk was denied its share for twenty minutes

## How it showed
In about one run in ten, a disk that replaced a failed one stayed empty, while the other disk of its server held all of the server's replicas.
Every chunk had three copies, and no answer was wrong.

## Cause
Leaders report the replicas of a failed disk as stuck. The manager kept those records when the node came back on a new disk. Repair then replaced the lost replicas, and replacing
a stuck one puts the link to its leader in doubt, for `repair_wait` and ten minutes more.
A replica that joins on the new disk ends the doubt. But a repair that is planned between the recording of that disk and its first whole report places them all elsewhere,
and balancing then moved none back. A first test without that order of events passed before the fix.

## Fix
A node that starts on another disk has no stuck members.

## Test
`a_new_disk_gets_its_share_although_the_replicas_of_the_old_one_were_stuck` in `manager/tests/repair/failing_nodes.rs`, which failed before the fix.
