# 847. A rebuild never begins if reading the leader's index takes over 5 s

## How it showed
An independent test of replication found it in 0.2.0.
The index is not cached, and the leader's disk does about 400 reads a second. Each resync fails before its first byte, and `status` blames the new node.

## Cause
A pass sent nothing while it searched the index for changed blocks or for zeroes. Both sides give up after 5 s of silence, and the next pass began the search again.

## Fix
A search that gets further, and has had no answer for 1 s, sends an empty list of zeroes, which the follower acknowledges. A search that is stuck sends nothing, and is given up as before.
A follower of 0.2.0 takes that message too.

## Tests
`a_disk_is_rebuilt_although_the_search_for_its_blocks_takes_long` in `node/tests/scenarios/replaced_disk.rs`, and `testing/cases/protocol/resync-plans-too-long.py`.
The scenario's disks take 2 s for each operation. At 0.8 s and 1.4 s it passed without the fix too.
