# 886. One silent etcd member can keep an owner from vouching

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
One node is down, and another restarts while the etcd member that the manager uses is silent. Their chunks wait, although the volume is attached.

## Cause
From reading the code: a transaction that times out ends the manager's tenure (`server/active_manager.rs`), and the next begins without the owners' sessions.

## Fix
None yet. What could be tried: settle the transaction through another member, or keep the sessions if no other manager was active between.

## Tests
`testing/cases/operator/etcd-member-ends-vouching.py` is expected to fail.
