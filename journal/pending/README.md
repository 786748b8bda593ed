# Fixes that are not merged

None has passed `make test` as a whole. Apply one with `git apply --3way`, and delete it here once it is merged.

| Patch | For |
|---|---|
| `protocol.patch` | The erasure of a sound replica, and the reach of `node trust` |
| `store.patch` | Failed reads at a start, and, unfinished, snapshots that overrun a store |
| `backup.patch` | Backups and their retention; unfinished |
| `manager.patch` | Recovered metadata, moved nodes, old takeovers, etcd's authority, the planner's batches, `ok-to-stop` |
| `lead.patch` | `make cases`, with scripts that show open bugs |
