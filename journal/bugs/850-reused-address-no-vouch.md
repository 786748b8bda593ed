# 850. A new node on a dead node's address keeps an owner from vouching

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A node with a new id takes a dead node's address, and another node restarts. Their chunks wait, and a log wrongly says that a machine was set back. Copies to the new node also break off.

## Cause
A hello does not say whom the caller means to reach. So the new node took the cookie in a ping for the dead one, and showed it as its own. The issuer had not given it that cookie,
took itself for restored, and the manager ended the owners' sessions. The end of each such call also counted as a lost connection, which broke off copies.

## Fix
A cookie that this life has issued to any node is no evidence. And a silent peer is not pinged while another peer answers at its address.
Naming the callee would need a new message, and would help only after `cluster upgrade`. The new node still echoes a probe for the dead one, so an election or a takeover may wait 4 or 5 s.

## Tests
`a_cookie_that_reached_the_next_node_at_an_address_is_no_evidence` in `types/src/set_back/tests.rs`, and `testing/cases/operator/reused-address-no-vouch.py`. No test counts the broken copies.
