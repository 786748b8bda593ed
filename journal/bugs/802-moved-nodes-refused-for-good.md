# 802. Sound nodes at new addresses are refused for good, with advice to empty them

## How it showed
An independent test of the whole cluster stopped 20 nodes, gave them new addresses and started them together. 6 to 11 were refused as duplicates of themselves, and stayed refused until `--replace`.
The first advice was to empty their disks, which would have destroyed every copy of some chunks. A test of the operator's commands got the same from one late heartbeat of a killed node.

## Cause
The manager took signs for proof:
- A node that had just started listed every peer as reachable, before any ping. Each node that was accepted kept its peers "reached" until the next one did.
- Any heartbeat that arrived after a newcomer's first was taken to be from a running process.

## Fix
A sign only makes the newcomer wait. It is refused if the old process echoes a number that the manager chose after the newcomer first asked, or if one run of one peer reports for 5 s that it
reaches a node which has not said that it stopped. A node lists a peer as reachable only after a pong in this run. The refusal no longer advises emptying the disk.

The echo uses the reply `Repeat`, which nodes of 0.2.0 already answer. Never refusing on a peer's word was rejected: a duplicate of a node that only its peers reach would wait, and get in at that node's next reboot.

A late heartbeat makes a moved node wait 5 s from its arrival.

## Test
The tests marked with this number in `manager/tests/repair/duplicates.rs` and `node/tests/scenarios/restarts.rs`.
