# 1613. `node remove` gives up a replica that was kept after a trust, and `status` advises it

**This bug is open.**

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 1's replica is replaced after a trust without it. While the node is down, `status` says both that it "keeps a replica" and that it "holds nothing", and advises `parvol node remove 1`.
That command succeeds on the running node too, and the notice goes, although the replica may be the last holder of lost writes.

## Cause
From reading the manager: `set_admin_state` does not call `check_no_unexamined` (`cluster/nodes.rs`), and `is_unexamined` counts a node that leaves as given up.

## Suggested fix
Add that check, and do not say of such a node that it holds nothing. This has not been tried.

## Test
`known_issue_removing_a_node_gives_up_its_kept_replica` in `manager/tests/repair/lost_writes.rs`.
