# 430: A follower was never resynced while reads saturated its leader's disk

**How it showed.** The simulator's greedy neighbour, in seed 2000000000556, kept 64 reads of 1 MiB in flight on disks of about 10 MiB/s. Its chunk stayed at two copies for the 90 s until the run gave up (C13, C24). No answer was wrong.

**Cause.** A resync's reads joined the disk's queue behind six seconds of the client's. Before they ended, the leader took the silent follower for one that stores nothing and replaced its connections.
That failed the resync, which began again at the end of the queue.

**Fix.** The disk's scheduler keeps its queue short and gives a resync its share. A leader also no longer replaces connections for a pass that was waiting for its own disk, which has no test of its own.

**Test.** `a_follower_is_resynced_while_reads_saturate_its_leaders_disk` in `sim/tests/scenarios/`. Without the scheduler, the follower has none of its 8 MiB after a minute.
