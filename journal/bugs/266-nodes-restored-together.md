# 266. Two nodes that are restored together proved each other

## How it showed
By reading, and then in a scenario. A and B share a host, as `allow_shared_hosts` permits. After a snapshot of it, a write reaches all three replicas.
The host is resumed 10 s later, with its memory and its clock. A new owner that attaches at once reads the old data, although C is up, has the write, and has hung up on both.
The snapshot can be of any age. By reading, two machines that are snapshotted and resumed together do the same under the default settings.

## Cause
The connection between A and B is restored at both ends, so it still works. A peer on the same host counts as proof until a node has had peers on two other hosts.
Two replicas that forget at once are outside what the guarantees allow, but here that takes only one machine, of which C8 speaks.
If A or B leads, and hears from C before it fills a slot, [nothing is lost](268-restored-leader-ignores-its-follower.md).

## Fix
The two still prove each other, but neither admits a fence nor wins an election until C has answered or is lost ([roll-calls.md](../roll-calls.md)). C then leads, and overwrites whatever they have admitted since.
If a move has replaced C since the snapshot, they do not know whom to ask. A gateway on the same host was [bug 271](271-owner-restored-with-its-leader.md).

## What did not work
Never counting a peer on the same host would make one death need an operator on two hosts, and let nothing serve on one.

## Test
`with_a_forgetful_host` in `node/tests/scenarios/roll_calls.rs`, and a third of the simulator's unnoticed restores.
