# 702. `status` advised trusting a disk that had been written off

## How it showed
An independent test of the steps that give up a copy found it. After a waiver, C and A's new disk acknowledge writes while the manager is down. Then C is down, and B and A's old disk run.
`status` advised `node trust --without C` if no disk was restored. None was. B and the old disk elected, and all 16 MiB read as older data.

## Cause
The waiver marked the old disk's trust ids as superseded, but a disk draws a new one at each start. The test of that guard sent a heartbeat with the old id, which no node does.
And `status` went by the running replicas' reports alone, which knew nothing of the promotion.

## Fix
- A replica whose assignment shows that it is waived ignores the operator's trust. The disk's other replicas take it.
- `status` counts by the new voters once a waiver is stored.
- A waiver stays in the record until its member is retired, also if the target changes again.

Retiring the member with the waiver was rejected: it would destroy the best copy for a salvage while the chunk has no majority.

## Cost
If C and the new disk are both destroyed, the chunk needs a salvage. A node of 0.2.0 still takes the trust.

## Test
`an_old_disk_does_not_serve_with_the_lost_node_after_its_successor_was_trusted` in `node/tests/scenarios/replaced_disk.rs`, and the test of [bug 701](701-trust-waived-a-disk-that-served.md).
