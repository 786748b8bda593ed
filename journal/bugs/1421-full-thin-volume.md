# 1421. A node stops when the pool of its thin volume is full

**This bug is open.**

## How it showed
A review of the fix of [bug 56](56-no-space-on-copy-on-write.md) found that it leaves this out. The node loses nothing, and starts again once there is room.
Until then it serves no reads, and takes part in no trim or election. This breaks C11.

## Cause
The journal's reserve lies in space that the store takes to be allocated. A thin volume gives that space only at the first write, and again after each of its snapshots.

## Fix
None. These were judged on paper, and not built.

| Option | Why not |
|---|---|
| Refuse thin volumes | A node can recognise LVM's, but a sparse image or an array's volume may look like any disk that takes discards. |
| Write the reserve once at the start | A snapshot of the volume shares it again. |
| Go on without writing | A vote, a fence and a trim must be durable, so the node would still count as down. |

## Test
`known_issue_a_node_stops_when_allocated_space_turns_out_to_be_missing` in `parvol/tests/disks/space_and_failure.rs`. It punches holes in a store's file, and uses no real thin pool.
