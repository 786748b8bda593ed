# Losing a mount, and taking one over

A fence protects the volume, and not the old host's clients: a fenced PostgreSQL went on answering an old balance ([bug 168](bugs/168-fenced-database-answers-from-its-cache.md)).
Except where a figure or a test is given, the options below were judged by reasoning and not built.

## What to stop

| Option | Verdict |
|---|---|
| Only tell systemd | Done too, but many databases run outside a unit, and a unit's stop is a polite one |
| `fuser -km` | It kills readers, and the operator's shell |
| Kill the writers | Needed for the database's cache, but not enough. A postmaster has no file open, and a new backend can answer from the page cache between two looks |
| Kill their parents too | The parent may be a shell, or a container's runtime |
| Drop the page cache | It leaves dirty and mapped pages, and one setting serves the whole machine |
| Shut the file system down, and kill the writers | **Chosen.** After the ioctl no file opens, so a new backend fails |

The signal is SIGKILL. PostgreSQL takes SIGTERM as a request to go on until its sessions end, and nothing can be saved anyway.
A lease, with the host stopping itself when it is cut off, would turn every stall into a crash and rest on clocks (C7, C8). One that only suspends came later, with [bug 789](bugs/789-cut-off-host-answers-from-its-cache.md).

## Finding the writers

- **Not by path.** In another mount namespace the same path can be another file system; a test has such a bystander.
- **Not by `stat` alone.** XFS fails it after a shutdown, and btrfs gives each subvolume a number of its own. `fdinfo` gives the flags and the mount's id without asking the file system,
  and the mount tables say whose that is. Only a lazily unmounted mount is in no table, and there `statx` with `AT_STATX_DONT_SYNC` decides. That missed btrfs, and an XFS that has shut down ([bug 772](bugs/772-writer-of-a-detached-mount-survives.md)).
- **Numbers are reused.** The signal goes through the process's directory in `/proc`, opened before the look. A match on a mount's id is confirmed with new tables. A child holds the device open.
- **Nothing may wait.** The device is disconnected first, which fails the requests in progress. Reading a process's mappings can still wait for its page fault on some other file system,
  so each process is examined on a thread of its own. No test provokes that wait.

With its managers hung, an idle mount had killed its writer 424 to 444 ms after the takeover, in six runs on a busy machine. Up to 400 ms of that is the wait for the next health check.
The cost is 2.5 checks a second from each gateway, where it was one.

## Checking before a takeover

| Option | Verdict |
|---|---|
| A check for each tool, device and privilege | What we had. A test with twelve mistakes got all twelve past it |
| Parse the options with `fsconfig` | It knows neither mount(8)'s own options, nor those that conflict only when mounting |
| Mount a scratch file through a loop device | It leaves the driver untested |
| Mount a scratch export through the real driver | **Chosen.** It catches the eleven that are not `ro`, at the price of an NBD server of 90 lines |

The trial uses the real mount point, in a mount namespace of its own, so that nothing can take the scratch disk for the volume. It cannot know the volume's file system, since reading needs the epoch.

## Testing under systemd

The cloud kernel has no 9p to share the host's root, and unpacked packages lack the users and databases that their scripts make. So `scripts/image` installs a real system with mmdebstrap,
once, in two minutes and 750 MB. Under emulation it boots in 12 s, and a database's whole test takes 65 to 100 s on a busy machine.
