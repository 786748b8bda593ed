# 1064. A duplicate node on an empty disk is accepted if it starts while no manager answers

## How it showed
An independent test of the fixes to the manager found it, and 0.2.0 has it too.
A second process with a node's id and `advertise` address starts on an empty disk while the managers are down. Both run, `status` says unavailable, and sound replicas are rebuilt. Reads stay right.

## Cause
From reading the code: the probe of bug 885 needs the cluster's id, which an empty disk learns from a manager.

## Fix
A node that must probe, and whose disk has joined no cluster, waits for a manager before it listens. It had nothing to serve anyway.

## Tests
`so_is_one_on_an_empty_disk_that_starts_while_no_manager_runs` in `parvol/tests/disks/copies.rs`, and `testing/cases/operator/twin-without-a-manager.py`.
