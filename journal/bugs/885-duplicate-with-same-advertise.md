# 885. A duplicate node with the same `advertise` address can stop the real one

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A second process has a running node's id and `advertise` address. On a copy of the disk it makes the real node exit, and two such copies stall a volume. On an empty disk both run.

## Cause
From reading the code: `refusal` in `cluster/claims.rs` takes an equal address for the same node, although the old process still reports.

## Fix
A node whose `advertise` differs from its `listen` first pings that address. If its own id answers, it is refused like any duplicate. Nodes of 0.2.0 answer that ping.

Waiting at the manager was rejected: it would delay every restart after a crash, and a copy with the same address starts without a manager.
A start now takes 1 s longer if the node's own address drops its packets. A duplicate that gets no answer from the real node in that second still passes for its restart.

## Tests
`a_duplicate_that_advertises_the_running_nodes_address_is_refused` in `parvol/tests/disks/copies.rs`, and the case `operator/duplicate-with-same-advertise.py`.
