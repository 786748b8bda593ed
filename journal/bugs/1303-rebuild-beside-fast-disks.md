# 1303. A flooded chunk is rebuilt very slowly onto a disk that is far slower than the others

**This bug is open.** It loses nothing.

## How it showed
The audit's part `hot-rebuilds` found it, twice in two runs, once it no longer slowed the other disks. The machine was overloaded both times.
A node is lost while one chunk is written flat out, and the spare's disk does 15 MiB a second. Five replicas were rebuilt within the 75 s that it allows, and the flooded one was not.

The simulator's seed 2494231000133 shows it with equal disks of 8 to 10 MiB/s. Two chunks are flooded, and one is rebuilt onto a node that holds the other.
Each pass of 8 MiB takes 10 to 18 s, so the throttle is suspended under 2 s after each of its starts, and the copy has not ended after 70 s. That is the second cause below.

## Cause
There are two, and the node's scenarios show each.

1. The writes were slowed for such a disk only after eight passes ([114](114-copy-to-a-much-slower-disk.md)). At 5 MiB/s those take a minute.
2. The other replicas' writes alone fill nearly all of that disk's time. Their entries queue ahead of the copy's pieces, of which only a small window is in flight. The copy then got 1.2 to 1.8 MB/s, which is under the 2 MiB/s for which writes are slowed at all.

## Fix
The first is fixed. A needed replica is waited for once it has been behind for 14 s, and has been found too slow before. When it has caught up it is kept in sync by the ordinary rule, so only if it takes an eighth of the writes.

The second is open. A piece waits about a second behind the entries that the disk already has. Shortening that queue helps: in `Scheduler::admit_entry`,
divide `window_bytes` while the store has background writes queued.

| Divisor | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| MB that the test copies in 5 s | 5.0 | 6.1 | 11.1 | 12.2 |

The test needs 10.5 MB. This was not kept: the margin is thin, it was not tried on real processes, and it holds back every follower's entries during any resync.
The window follows the disk's recent rate, so on a disk with a high latency it could also shrink itself.

## What did not work
Lowering the 2 MiB/s to a quarter for a node that writes that much over all its chunks. The other five replicas were then in sync after 50 s, but the flooded one still had 18 MB left after 75 s, and its requests waited up to 5.8 s.

Letting the store have more background batches in flight, in proportion to its other batches, changed nothing.

## Tests
`a_new_replica_with_long_passes_is_soon_waited_for` and `known_issue_a_copy_gets_little_of_a_disk_that_entries_keep_busy` in `node/tests/scenarios/outrun_copies.rs`. `make audit ARGS="--only hot-rebuilds"` still fails.
