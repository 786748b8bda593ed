# 1035. `status` gave no advice when untrusted replicas waited for a node that failed in part

## How it showed
The simulator found it in 3 of its first 90 seeds, once its operator did only what `status` said. Two nodes had restarted, and no owner could vouch for them. The third had a blocked port, no file descriptors, or a cut link to one of them.
The chunk waited for good, as C9 allows. But C9 also promises that `status` says so, and it said only "waiting for a leader to be elected".

## Cause
The manager advised a trust only if it knew which voter was missing: one that is down, full, replaced or without any peer. This one reported, and had a peer.

## Fix
If a chunk without a leader has an untrusted voter, the sentence says that the election needs all three nodes. It names both remedies, and the condition of the trust.
It cannot name the nodes to trust, since the manager does not know which one is at fault. It advises nothing while `status` gives a command with `--without`, or asks for an upgrade to level 2.

## Test
`status_tells_how_to_end_an_election_that_untrusted_replicas_cannot_finish` in `sim/tests/scenarios/partial_faults.rs`, and the fixed seeds.

## Cost
The longer sentence also shows for the moment that an election takes after a blackout.
