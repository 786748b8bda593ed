# 09. One host held a chunk's majority, and `status` said ok

## How it showed
With four nodes on two hosts, `volume create` succeeded and health was ok. When one machine lost its disks, half of the chunks were lost.
With `rebalance = false` the chunks stayed like that after a third host had joined.

## Cause
Placement dropped the rule of distinct hosts without a word when there were fewer than three. Health never looked at hosts, and spreading
over hosts was a part of optional balancing.

## Fix
- `volume create` and a `resize` that adds chunks are refused with fewer than three host names, unless `allow_shared_hosts` is set.
- A chunk whose voters have no majority without some host is degraded, and `status` names the host. This goes by the group's real voters,
  so it lasts until the move has ended. The alert `ParvolClusterDegraded` covers it.
- Replicas are spread over hosts whatever `rebalance` says. Repair may still use a shared host when there is no other, since a third copy
  there is better than none.

`parvol dev` gives each node its own host name, so `make run` works as before.

## Test
`a_majority_on_one_host_is_refused_is_never_ok_and_is_spread_without_rebalancing` in `manager/tests/placement.rs`. Without the fix, health is ok.
