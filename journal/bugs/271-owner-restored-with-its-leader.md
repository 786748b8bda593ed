# 271. An owner that was restored with a voter was served old data

## How it showed
By reading, and then in a scenario. One machine runs the gateway and the leader A. After a snapshot of it, a write is committed on A and B while C is cut off. The machine is resumed within 5 s,
with its memory and its clock. The gateway read the old data from A and C, although B was up and had the write. What it wrote meanwhile competed with what it had forgotten.

A host with the gateway and two replicas did the same from a snapshot of any age. So did one with the gateway and a follower, together with a deposed leader elsewhere.

## Cause
The owner had forgotten what it was promised, and needed neither a fence nor an election. So nothing asked the third voter.

## Fix
If a gateway shares its machine with some of a chunk's voters, its reads and new commands wait for every voter that is not lost.
[protocol.md](../../docs/internals/protocol.md#witnesses) has the rule, and [full-rounds.md](../full-rounds.md) the options and the price.

## Test
`node/tests/scenarios/shared_machines.rs` plays the three restores with a read and with a write. With `ServeWithoutFullRound` planted, all six are served.
