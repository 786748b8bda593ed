# 801. Nodes that return after a recovery lose their newer records

## How it showed
An independent test of the operator's commands recovered the metadata from one node that had missed a change, and then started the other two. `status` said ok, and the change was gone for good:
a snapshot, a limit, a revocation, or the end of a clone, whose volume could then never be attached. After a missed attachment, every snapshot stayed `creating`.

## Cause
Rebuilt metadata accepts every earlier version, and judged a returning node only by its report, which has sizes and generations. The first node spec then overwrote the node's copies.

## Fix
A node whose version precedes the recovery is asked for its inventory, and is not heard until the manager has compared that with its records. If the node has anything newer, the manager stops and
`status` asks for a recovery. "Newer" means that `VolumeRecord::merged_with`, by which a recovery builds the record, would change it. So the two cannot disagree, and the next recovery ends the request.

The same mistake was in three more places:
- A snapshot could be deleted from an unconfirmed list, which then had the highest revision. That now needs confirmation.
- Growth founded chunks in the record's epoch, although replicas had reported a later one.
- A snapshot in such an epoch was never asked of its owner. Both now store the reported epoch.

A revision in each replica's report would have needed a new message and a new stored format. Nodes of 0.2.0 already answer a request for their inventory.
Taking the newer records over without a recovery would let any node revoke credentials and rewrite volumes with no operator present.

After a recovery each node is heard one heartbeat later.

## Test
`parvol/tests/returning_nodes`, and the tests marked with this number in `manager/tests/repair/recoveries.rs`.
