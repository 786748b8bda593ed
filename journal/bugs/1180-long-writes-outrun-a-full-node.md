# 1180. Long writes to several chunks outran what a full node could store

## How it showed
A tester ran six volumes with writes of 32 MiB on three nodes with default settings. One had 1 GiB and was full. When another died, or restarted without
the gateways, reads and takeovers waited until room was made. It is the commonest form of bugs [88](88-headroom-used-up.md) and [125](125-suspect-beside-a-full-follower.md). Nothing was lost.

## Cause
The full node had to store the writes that were in flight. Each chunk was allowed one whatever that node could spare, and resyncs had left it less than one.

## Fix
A node keeps room for the longest write, and lends it to one peer at a time. It needs level 2. [standby-room.md](../standby-room.md) has the design, what failed, and the cost.

## Tests
`node/tests/scenarios/standby.rs` and `model/tests/scenarios/standby.rs`. `testing/cases/stress/full-node-beside-a-dead-one.py` is the tester's script.
