# 80. A very slow leader keeps its chunks under reads

## How it showed
A leader's disk reads 1 MiB/s, and one client keeps 16 MiB of reads in flight. Another client's small read waits for over 20 s, beside two idle replicas.

## Cause
Only a leader serves reads, in the order of their arrival. Its disk counts as stalled only if no read ends for 650 ms, and as overloaded only under writes.

## Fix
A node whose disk is slow under reads asks its peers how fast theirs read, and an idle one times a few reads of 32 KiB. It hands over only if they are four times
faster in latency, operations and bytes at once ([grades.md](../grades.md)).

## Test
`a_leader_whose_disk_alone_is_very_slow_hands_over_under_reads` in `node/tests/scenarios/slow_disks.rs`, which was an expected failure.
`a_cluster_that_is_busy_everywhere_holds_no_election` in `slow_leaders.rs` has the equally slow disks.

## What did not work
**The evidence that nodes exchange.** A pong says whether a disk is stalled, is behind, or is loaded by writes. Under reads the followers are idle, so a
follower with a fast disk says the same as one that is as slow as its leader.

**A bounded trial.** A node whose queue of reads had been over 2 s long for 2 s, at under 20 MiB/s, handed its chunks to followers that were neither reading nor
writing much. It then declined to lead for a minute, and twice as long each time. In virtual time that cut the wait above from 20 s to 2 s. But where all three
disks were equally slow, the flood moved to a node that had been serving its own chunk well. These are the longest waits of that chunk's client in a minute:

| All disks | Reads, without the trial | Reads, with it | Writes, without | Writes, with |
|---|---|---|---|---|
| 1 MiB/s | 20 ms | 37 s | 1.2 s | 34 s |
| 2 MiB/s | 12 ms | 58 s | 0.6 s | 8 s |
| 4 MiB/s | 7 ms | 5 s | 0.1 s | 4 s |

It took only two to four elections, so a longer pause would not help. The successor must be known to read faster before it is given the load.
