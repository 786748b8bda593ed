# 266. Two nodes that are restored together prove each other

**This bug is open.**

## How it showed
By reading, and then in a scenario. A and B share a host, as `allow_shared_hosts` permits. After a snapshot of it, a write reaches all three replicas.
The host is resumed 10 s later, with its memory and its clock. A new owner that attaches at once reads the old data, although C is up, has the write, and has hung up on both.
The snapshot can be of any age. By reading, two machines that are snapshotted and resumed together do the same under the default settings.

## Cause
The connection between A and B is restored at both ends, so it still works. A peer on the same host counts as proof until a node has had peers on two other hosts.
Two replicas that forget at once are outside what the guarantees allow, but here that takes only one machine, of which C8 speaks.
If A or B leads, and hears from C before it fills a slot, [nothing is lost](268-restored-leader-ignores-its-follower.md).

## Why no rule was built
Until C speaks, A and B see the same as when C's machine has died with the gateway on it, and C9 makes them serve then. These were judged on paper.

| Option | Verdict |
|---|---|
| A peer on the same host never counts | Exact for one host. On two hosts, C's death would need an operator. On one, nothing would ever serve. |
| A node is untrusted when its last peer elsewhere returns without having restarted | A and B can serve before C returns. And a link to C that fails twice would leave the chunk waiting. |
| A hypervisor's counter | As in [bug 265](265-one-peer-hides-a-restore.md). |

## What to do
Boot restored machines.

## Test
`known_issue_two_nodes_that_are_restored_together_prove_each_other` in `node/tests/scenarios/unnoticed_restores.rs`.
