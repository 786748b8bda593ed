# Fixes that are not merged

None has passed `make test` as a whole. Apply one with `git apply --3way`, and delete it here once it is merged.

| Patch | For |
|---|---|
| `protocol.patch` | The erasure of a sound replica, and the reach of `node trust` |
| `store.patch` | Failed reads at a start, and, unfinished, snapshots that overrun a store |
| `backup.patch` | Backups and their retention; unfinished |
| `manager.patch` | Recovered metadata, moved nodes, old takeovers, etcd's authority, the planner's batches, `ok-to-stop` |

`protocol.patch` adds an excuse to the model (`keeps_diverged_voter`) and may need a new level. It, `store.patch` and `manager.patch` change existing tests, which nobody else has checked.
One new test of `store.patch` fails, since many snapshots can still overrun a full node. Two cases of `lead.patch` did not end as it expects.

## Leads on merged fixes

These come from an independent reading, and none was tried.

- Bug 824: a gateway that is renewed before any call is refused resumes before it has the list of revocations. A suspended half-closed connection can be overtaken.
- Bug 826: the check makes and formats a new directory even if the reload is then refused. It misses a taken address with a running node's port, and blocks the server's main thread for 10 s on a hung disk.
