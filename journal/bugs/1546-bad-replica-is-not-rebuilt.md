# 1546. A replica whose state makes no sense is not rebuilt on its disk

**This bug is open.**

## How it showed
The fix of [bug 730](730-one-bad-replica-shuts-its-node.md) left it. A node logs that a replica's state makes no sense, which no known input causes. That replica keeps its space, and without a spare node its chunk stays on two copies.

## Cause
The node neither reports nor removes such a replica, since it does not know its id. A fix needs a report and a removal that name only the chunk. None was tried.

## Test
`known_issue_a_replica_whose_state_makes_no_sense_is_not_rebuilt_on_its_disk` in `crates/control/manager/tests/repair/failing_nodes.rs`.
