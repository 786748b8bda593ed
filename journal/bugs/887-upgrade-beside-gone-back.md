# 887. `cluster upgrade` shuts out nodes that went back unseen

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
Nodes restart on the old program while they cannot reach a manager. `cluster upgrade` succeeds, and they are refused from then on. With two, a new attachment waits.

## Cause
From reading the code: `members` in `cluster/versions.rs` believes a silent node's last record.

## Fix
None yet. What could be tried: ask every node for a fresh report, and show those that are refused.

## Tests
`testing/cases/operator/upgrade-beside-gone-back.py` is expected to fail.
