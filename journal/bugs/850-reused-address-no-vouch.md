# 850. A new node on a dead node's address keeps an owner from vouching

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A node with a new id takes a dead node's address, and another node restarts. Their chunks wait, and a log wrongly says that a machine was set back. Copies to the new node also break off.

## Cause
The false evidence is verified, and the rest read: a hello does not name the node that it is meant for. The new node takes the dead one's cookie (`inbound.rs`) and later shows it, which passes for a restore and ends the owners' sessions.

## Fix
None yet. What could be tried: let a caller name the node that it wants, and any other close the connection.

## Tests
`testing/cases/operator/reused-address-no-vouch.py` is expected to fail.
