# 887. `cluster upgrade` shuts out nodes that went back unseen

## How it showed
An independent test of the operator's commands found it in 0.2.0.
Nodes restart on the old program while they cannot reach a manager. `cluster upgrade` succeeds, and they are refused from then on. With two, a new attachment waits.

## Cause
From reading the code: `members` in `cluster/versions.rs` believes a silent node's last record.

## Fix
The level rises only if each node has reported since the request came, or all its peers have and none reaches it. So it can shut out one replica of a chunk at most, and none that serves. It costs up to 2 s.

The first attempt wanted a report from every node. That broke the documented upgrade with one node down.

## Tests
`a_silent_node_may_have_gone_back` in `manager/tests/versions.rs`, and the case `operator/upgrade-beside-gone-back.py`.
