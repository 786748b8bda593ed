# 1613. `node remove` gives up a replica that was kept after a trust, and `status` advises it

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 1's replica is replaced after a trust without it. While the node is down, `status` says both that it "keeps a replica" and that it "holds nothing", and advises `parvol node remove 1`.
That command succeeds on the running node too, and the notice goes, although the replica may be the last holder of lost writes.

## Cause
`set_admin_state` does not call `check_no_unexamined` (`cluster/nodes.rs`), and `is_unexamined` counts a node that leaves as given up.

## Fix
Only `node discard-lost-writes` gives such a replica up. `node remove` refuses its node while that runs. A node that is down may be gone for good, so it can be removed, and is named again if it returns. `status` no longer says that it holds nothing.

## Cost
One more command before such a node is removed.

## Test
`removing_a_node_does_not_give_up_its_kept_replica` in `manager/tests/repair/lost_writes.rs`.
