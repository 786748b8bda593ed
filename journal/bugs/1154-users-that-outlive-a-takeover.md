# 1154. A database that its mount does not kill answers from its cache

**This bug is open.**

## How it showed
It is what remains of a limit of 0.2.0 after the fix of [789](789-cut-off-host-answers-from-its-cache.md).

## Cause and what could be tried
None of these has been built.

| The database | Why it runs on | What could be tried |
|---|---|---|
| Is behind overlayfs or a loop device | Its files belong to another file system | Follow `upperdir` and `backing_file`, and treat those file systems as the mount's |
| Is outside the mount's PID namespace | `/proc` does not show it | Refuse to mount in a PID namespace, which would exclude most containers |
| Has its files open only for reading | It looks like a backup or a pager | Kill those too |
| Runs under `--on-fence wait` | The option asks for that | Keep it suspended after the loss. It could then neither see its errors and exit, which is the option's purpose, nor obey systemd's SIGTERM |
| Outlives both the mount and the sentinel | Nothing is left to stop it but the unit | Trace the writers all the time, so that the kernel kills them |

If the sentinel alone dies while the lease has expired, readers can use the page cache until its successor has started.

## Test
`known_issue_a_writer_behind_overlayfs_outlives_a_takeover` in `parvol/tests/mount/lease.rs`.
