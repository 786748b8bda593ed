# 1320. Read errors that had passed left a chunk without a leader

## How it showed
An independent test of the store found it, also in 0.2.0. One follower is behind, the leader dies, and the other follower's reads fail for 2 s. The chunk had no leader until that node was restarted.

## Cause
A failed read marked an entry as damaged, and only a peer's copy cleared the mark. No peer within reach had one, so no election could decide its slot.

## Fix
At each timeout a replica reads again, one at a time, the damaged entries that its blocks do not show. One that matches its checksum is sound again, as it would be after a restart.
That alone left the test without a leader for over 10 s, since the replica had withdrawn for five timeouts. It now stands again once no such damage is left.

## Cost
One read in flight for each replica that has such damage, while its group times out.

## Test
`a_chunk_elects_a_leader_once_a_disk_reads_its_entries_again` in `node/tests/scenarios/damage.rs`.
