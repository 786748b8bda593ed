# 1701. A resync stored a snapshot's data a second time, and could fill the follower

## How it showed
An independent test of the store found it on real processes, in 2 of 2 runs, and in 0.2.0 too. It takes pages that contain zeroes, as a database's do, a snapshot, and resyncs from two leaders.
The follower used 179 MiB where its peers used 129 MiB. On smaller nodes it filled up, and its resync never ended. Nothing was lost.

## Cause
A resync leaves out zeroes, so a replica that was once resynced has holes where the others hold written zeroes. When it leads a resync, the follower stores those holes as zero extents above its snapshot.
The next leader describes the same parts as inherited from the snapshot. The follower takes its extents for a forked write ([bug 383](383-resync-leaves-a-forked-write.md)), and was then sent the whole piece as data.

## Fix
After such an answer the leader reads the piece, and describes its inherited zeroes as zeroes. It sends the inherited data only if the follower objects again (`shadowed_twice` in `node/src/resync/pass.rs`). No message changes, and a follower may run 0.2.0.

| Rejected | Why |
|---|---|
| Sending written zeroes as data | Compaction and block repair make holes too, and existing replicas already have them. |
| Ignoring the follower's extents whose stamps are old | An interrupted resync leaves new ones. |

## Cost
Such a piece is read once more on the leader, and the follower may store a few more zero extents. A real fork takes one more round trip for each piece. The path of a write is unchanged.

## Test
`resyncs_from_two_leaders_do_not_store_a_snapshots_data_again` in `node/tests/scenarios/written_zeroes.rs`.
