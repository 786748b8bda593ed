# 1064. A duplicate node on an empty disk is accepted if it starts while no manager answers

**This bug is open.**

## How it showed
An independent test of the fixes to the manager found it, and 0.2.0 has it too.
A second process with a node's id and `advertise` address starts on an empty disk while the managers are down. Both run, `status` says unavailable, and sound replicas are rebuilt. Reads stay right.

## Cause
From reading the code: the probe of bug 885 needs the cluster's id, which an empty disk learns from a manager.

## Fix
None yet. What could be tried: probe once the id is known.

## Tests
`testing/cases/operator/twin-without-a-manager.py` is expected to fail.
