# 80. A very slow leader keeps its chunks under reads

**This bug is open.** It breaks C7.

## How it showed
A leader's disk reads 1 MiB/s, and one client keeps 16 MiB of reads in flight. Another client's small read waits for over 20 s, beside two idle replicas.

## Cause
Only a leader serves reads, in the order of their arrival. Its disk counts as stalled only if no read ends for 650 ms, and as overloaded only under writes.

## Fix
There is none. Followers store the same writes as their leader, which shows whether their disks are faster, but they serve no reads. A leader that gave way
whenever reads queued would pass the load round a cluster that is merely busy. A fix needs each node to measure how fast it reads. Until then, drain the node.

## Test
`known_issue_a_leader_whose_disk_alone_is_very_slow_keeps_its_chunks_under_reads` in `node/tests/scenarios/slow_disks.rs` is expected to fail.
