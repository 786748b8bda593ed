# 267. A gateway whose manager did not notice its restore vouched with old knowledge

## How it showed
By reading, and then in scenarios. One machine runs B and the gateway. After a snapshot of it, a write is committed on A and B, and C misses it. A is lost, and the machine is
resumed with its memory. C notices, so B is untrusted. But the gateway vouched for B and C, and read the old data. Its session with the manager had survived, in one of two ways:

- The active manager was restored with it. The snapshot could then be of any age.
- No query had used the snapshot's token, and it was under 5 s old. This is what [bug 150](150-restored-gateway-vouches.md) left.

It was in no release.

## Cause
A chunk stays armed for as long as the session lasts, so the manager was the gateway's only witness. What C had noticed went no further than B's trust.

## Fix
Pings and the manager's replies carry [cookies](../evidence-of-a-restore.md), which a node keeps and shows back. A process that is shown one of another life, or that its clock has
fallen behind, knows that its machine was set back. The manager then ends the sessions of that machine. The gateway passes on what the replicas' nodes know, so no vouch can outrun it.

## Test
`node/tests/scenarios/restored_owners.rs` has ten ways to restore the machine, each with and without the nodes' own reports. Each of five planted faults makes some of them read
old data. `manager/tests/set_backs.rs` has the real manager's part, and `types/src/set_back/tests.rs` every order of seven harmless events, none of which is taken for a restore.
