# 27. Elections never end on slow disks

## How it showed
On saturated disks of 10 MiB/s, a dead node's chunks had no leader for as long as the load lasted. On disks that took 2 s for
each write, a leader was elected only by chance.

## Cause
A term's save waited behind up to 64 MiB of payload, and the candidate's save and the voter's had to fit in one timeout of at most
4.5 s. Also, a node whose disk was idle took any peer that was saving for stalled, and gave up on it.

## Fix
- The backlog is limited to what the disk writes in 0.4 s (`node/src/schedule/backlog.rs`).
- No election timer runs during the replica's own save. The wait for votes starts from the time that this save took, and doubles
  with each candidacy that gets none (`node/src/replica/timer.rs`).
- A peer's disk is judged against the node's own usual speed, and a stalled peer counts if there is no majority without it ([24](24-leader-that-cannot-serve.md)).

The price is that a leader with a slow disk hides it behind its followers for a shorter time.

## Test
In `node/tests/scenarios/slow_disks.rs`: `an_election_ends_while_writes_saturate_slow_disks`, `an_election_ends_however_long_a_write_takes`
and `a_restarted_cluster_of_very_slow_disks_serves`. Without the fix a client waited for the whole of each run.

## What did not work
Lowering the limit at once when the disk turns out to be slow. Log appends then stopped for 1.8 s while the excess drained.

## Found later
In the simulator an election on saturated disks still took over 17 s. A voter's node was catching a follower up, and each step of its save waited behind
16 MiB of reads of the log. A node whose disk is slow now reads 1 MiB ahead for each peer. In `an_election_ends_while_a_voter_reads_its_log_for_a_follower`,
on disks of 5 MiB/s, that shortens the election from 18.4 s to 7.8 s. Tying the limit to the backlog of writes gave 10.7 s, since those writes were waiting for that follower.
