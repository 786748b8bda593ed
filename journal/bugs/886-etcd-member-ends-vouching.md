# 886. One silent etcd member can keep an owner from vouching

## How it showed
An independent test of the operator's commands found it in 0.2.0.
One node is down, and another restarts while the etcd member that the manager uses is silent. Their chunks wait, although the volume is attached.

## Cause
From reading the code: a transaction that times out ends the manager's tenure (`server/active_manager.rs`), and the next begins without the owners' sessions.

## Fix
A transaction that gets no answer is sent to the next member. It guards the head that it writes, so it takes effect once at most, and if the guard fails, the head shows whether the first copy did.
The tenure ends only if no member answers. A read of one key leaves a silent member after 1 s, where 3 s was longer than a standby waits.

Carrying sessions into a new tenure was rejected, since vouching relies on other state that a tenure keeps in memory.

## Tests
`a_transaction_that_gets_no_answer_is_settled_through_another_member` in `manager/tests/etcd_members`, and the case `operator/etcd-member-ends-vouching.py`.
