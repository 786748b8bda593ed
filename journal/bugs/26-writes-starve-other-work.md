# 26. Writes starve copies, and one volume's log appends starve the others

## How it showed
While clients saturated a node's disk, no copy to it ever ended, and a chunk that waited for one stalled. On a slow leader, one
volume's log appends kept every page and read of other volumes waiting.

## Cause
A node read each kind of payload only while the *total* backlog was under that kind's limit: 8 MiB for copies, 32 for pages
and 64 for log appends. The kind with the highest limit kept the total above the others'. Likewise, the group with the lowest
number took all room on a connection to a slow follower.

## Fix
- Each of the store's four queues may hold 1 MiB whatever the total (`node/src/schedule/backlog.rs`). Each has its own writes in flight,
  so that is a share of the disk. Reads waited only behind pages on their connection.
- Groups take turns once a connection's queue is half full (`node/src/peers/turns.rs`).
- A leader whose disk is saturated and very slow hands over to a follower whose disk is mostly idle, and is not handed back to
  while that lasts.

A copy's share is one batch in flight, beside four of large writes or up to fourteen of pages. It is no larger when a chunk waits for it,
which takes a second fault: one replica is down while another is behind.

## Test
In `node/tests/scenarios/slow_disks.rs`. Without the fix, `a_copy_ends_while_writes_saturate_the_disks` did not end in 15 s,
`log_appends_do_not_keep_pages_and_reads_from_a_slow_leader` waited 6.6 s of 7, `a_flood_to_one_chunk_does_not_keep_another_from_slow_followers`
waited 3.7 s, and the leader of `a_leader_whose_disk_alone_is_very_slow_hands_over_for_as_long_as_it_is_behind` stayed.
