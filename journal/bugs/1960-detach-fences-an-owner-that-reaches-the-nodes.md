# 1960. A plain detach fences an owner that still reaches the nodes

## How it showed
In an independent test, a database's host lost only the managers' port. `status` advised `volume detach`, which fenced it while the nodes counted 100 of its writes a second.
The same command watched an owner that had been dead for 30 s for another 4 s, and blamed the nodes' ports while it waited for a lease.

## Cause
The detach asked only whether the manager heard the owner, although nodes already reported whom they hear.

## Fix
One verdict, `cluster/owner_presence.rs`, for a detach and for replicas ([why](../watermarks.md#when-an-owner-is-gone)).

## Test
`an_owner_is_gone_only_when_no_manager_and_no_node_can_be_hearing_it` in `manager/tests/owners.rs`.
