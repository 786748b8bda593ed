# 572. A node took its disk for slow when all disks had slowed together

It cost a needless handover and a warning, and no answer.

## How it showed
`a_cluster_that_is_busy_everywhere_holds_no_election` began to fail when a saved state's length changed. With other seeds for its virtual hardware it had failed about one time in five, always with every disk limited to 1 MiB/s.

## Cause
A follower's disk took 250 ms over one write of 256 KiB, and so ended nothing for that long. That counts as a hang if the peers' disks write quickly meanwhile. The evidence for that was wrong in two ways:
- The other follower's last pong could be from before the disks slowed down.
- The peers' writes were quick only because they were of one block each.

## Fix
Only a pong from the second half of the hang counts. A peer's time for a write is also multiplied by the blocks of this node's oldest write (`node/src/health/peer.rs`).
So beside peers whose writes take 1 ms, a real hang behind a write of 512 KiB is noticed after 256 ms instead of 150.

## Test
That scenario, unchanged, in `node/tests/scenarios/slow_leaders.rs`. It fails without the second rule. The first has no test of its own.

With 1 of 48 seeds it still holds an election: reads and the zeroing of new space queue 1.8 s of work on the leader's disk, which then passes `disk_timeout`, and its followers replace it as they should.
