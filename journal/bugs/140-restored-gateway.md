# 140. A gateway that was restored with its memory had writes acknowledged that were never stored

## How it showed
It was found by reading. A gateway's machine is snapshotted, the gateway writes, and the snapshot is resumed. Its next write is acknowledged,
and the chunk still holds the forgotten one. This breaks C1.

## Cause
The gateway numbers its commands, and the snapshot set the counter back. A chunk took a command with a number that it had applied for a retry, and repeated the answer.

## Fix
Each command carries a 64-bit fingerprint of its number, its operation and its payload. A chunk keeps the sum of those that it has applied for its owner
(version 4 of the node's state), and sends it with the answer to a repeated command, a read or a check. The gateway compares it with the sum of its own commands
(`client/src/issued.rs`). If they differ, it fails the request and stops, because nothing that its clients remember of the volume can be relied on.
A gateway that has forgotten only an answer goes on. An idle one finds out when the manager refuses its old session token and it checks its chunks again.

## Test
`node/tests/scenarios/restored_gateway.rs`. Without the comparison, five of its six tests fail. The sixth is the gateway that may go on.

## What did not work
At first, an answer that a later one had overtaken could not be compared, and counted as a refusal. A log append then waited behind a flood's refused writes, for 1.8 s in
`a_log_does_not_wait_behind_slowed_writes`. The first guess blamed the leader's throttle. The gateway now keeps the fingerprints of its last 1,024 answered commands, and adds those that are missing.

These were judged on paper.

- Stopping only when the chunk has applied a number that the gateway has not issued. That was the first design. It misses a gateway that has issued as many new commands as it forgot, such as one for one.
- The payload's CRC as the fingerprint. It is the same for all blocks that end with their own CRC, such as ext4's superblocks.
