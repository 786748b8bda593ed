# 08. A rebuild onto the same node could stop a chunk for good

## How it showed
Node 2 was given an empty disk, and node 3 died while its replicas were being rebuilt. Some chunks never served again, on either
of node 2's disks, although three disks held all their data. The recipe for two lost disks also deleted the new disk, which the chunks
that had been rebuilt needed.

## Cause
While a voter is replaced, a majority without one of the two that stay needs both the old and the new voter. Here those
were two disks of one node, which never run at once.

## Fix
`parvol node trust` on the new disk lets such a chunk count as if the old voter had been removed
(`consensus/src/group/succession.rs`). The manager records that only for chunks that are stalled in this state, and `status` asks for it. For other
stalled chunks `status` names the disk that is needed, and the recipes keep both disks.

The same command records the old disk as an old copy, so that it does not vote if it returns. What remains is
[bug 65](65-old-disk-after-its-successor-was-trusted.md).

## Test
`no_majority_needs_two_disks_of_one_node` (`node/tests/scenarios`) loses the leader or the follower at that moment, and got no answer to
its read. `status_says_what_a_chunk_needs_when_a_node_is_lost_during_a_rebuild_on_the_same_node` (`manager/tests/repair/replaced_disks.rs`) covers the manager,
which at first accepted the old disk again as a voter.

## What did not work
Nothing automatic is safe. Call the staying voters A and B. A may serve with the new disk only once B can no longer serve with the old one,
and the same holds with A and B swapped. So one of them must pass through a state in which it can serve with neither. Waiting for both to answer before the
promotion, or withdrawing it, only shortens that state. Letting the new replica always stand in loses writes if B returns with the old disk.
