# 1154. A database that its mount does not kill answers from its cache

Fixed in 0.4.0. [The decision](../stopping-the-old-host.md) has the design, and what is left.

## How it showed
It is what remains of a limit of 0.2.0 after the fix of [789](789-cut-off-host-answers-from-its-cache.md).

## Cause and what could be tried
None of these was built.

| The database | Why it runs on | What could be tried |
|---|---|---|
| Is behind overlayfs or a loop device whose path does not show the mount: it is relative, has a symbolic link, or the mount has been unmounted. Or it uses the loop device itself, or LVM on it | [1506](1506-writers-behind-overlayfs-or-a-loop-device.md) compares only the paths of mounted file systems | Learn from fanotify who opens the files below an overlay, and follow `holders` in sysfs |
| Is behind an overlay that was mounted in its container before `pivot_root` | No table shows the volume at that path any more | The same |
| Is behind an overlay or image that cannot be [confirmed](1561-killed-for-a-path.md): a project quota changes its counts, another mount hides it or the volume, or a global `sync` holds up the opening of its loop device | Nobody is killed for a path alone | The same |
| Reads through an overlay that has a layer on the volume, below its top one or given by `lowerdir+` | Only [the top layer](1563-reader-behind-a-read-only-overlay.md) is followed, so it is not even suspended while the lease has expired | Compare each open file with the layer's, and count its users as readers |
| Opens a file later, in a file system on such a loop device | That file system has a page cache of its own | Hold up its opens, and shut it down too |
| Is outside the mount's PID namespace | `/proc` does not show it | Refuse to mount in a PID namespace, which would exclude most containers |
| Has its files open only for reading | It looks like a backup or a pager | Kill those too |
| Reads through a mapping, or from a file system that cannot be shut down | Its pages stay cached | Kill readers too |
| Runs under `--on-fence wait` | The option asks for that | Keep it suspended after the loss. It could then neither see its errors and exit, which is the option's purpose, nor obey systemd's SIGTERM |
| Outlives both the mount and the sentinel | Nothing is left to stop it but the unit | Trace the writers all the time, so that the kernel kills them |

If the sentinel alone dies while the lease has expired, readers that have a file open can use the page cache until its successor has found them.

## The fix
A mount now kills the cgroups that it was given, whatever their processes have open. One that has none keeps its volume until the kernel has released the device, which counts overlays, loop devices, other namespaces and readers.
A database that is the first process of the mount's PID namespace, which SIGKILL from inside does not reach, belongs to the same kind. It stays frozen, or the takeover waits for it.

## Tests
`a_takeover_that_is_heard_kills_all_in_the_cgroup_and_leaves_it_fit_for_use` in `parvol/tests/mount/lease.rs`, `a_takeover_waits_for_each_user_that_keeps_the_device` and its neighbours in `plain.rs`, and `command.rs`.
