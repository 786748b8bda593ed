# 1160. A host that is cut off can give old answers despite its lease

Fixed in 0.4.0. [The decision](../stopping-the-old-host.md) has the design, and what is left.

## How it showed
An independent test of the fix of [789](789-cut-off-host-answers-from-its-cache.md) cut a mount off, took its volume over, and changed the data. Most of what it found is fixed: [1162](1162-session-with-no-file-open.md), [1163](1163-sentinel-suspends-the-evictor.md) and [1505](1505-late-and-missed-by-the-lease.md).

## What remained in 0.3.0

| The old host | Cause |
|---|---|
| Answers `readlink` and `stat`, and lists a directory that was open already | fanotify cannot hold the first two up, and an open directory does not make a process a user. A shutdown cannot be undone, so every outage would end the mount |
| Answers until its users are found, if that takes over 4.5 s | The search reads `/proc`, which has no bound. A deadline that the kernel enforces has not been tried |
| Can run a user of several mounts for 0.1 s, as one lease is renewed | Until the next sentinel traces it, only SIGSTOP holds it, which any SIGCONT undoes |
| Runs a session with no file open, if its memory has a path or was not inherited, or no writer maps it | Nothing ties it to the file system |
| Runs such a session if its only shared memory is System V's, on huge pages or before Linux 5.18 | The segment cannot be [told from all others](1560-system-v-memory-of-another-namespace.md) |

Two ways to find such a session were rejected by reasoning, and not built:

- **Remember who has opened a file.** A shell that once wrote there, or systemd, would freeze in each outage and be killed at a takeover.
- **Stop each writer's whole cgroup.** That may be a login session, or `cron.service`. The operator would have to name the cgroup, which needs a new option.

## The fix
The second of those was built: the operator names the cgroups, and one write freezes each. A silent mount that has none is not replaced without `--host-is-off`.

## Tests
`a_mount_that_reaches_nobody_answers_nothing_after_a_takeover` in `parvol/tests/mount/lease.rs`, `a_silent_mount_is_replaced_only_on_the_operators_word` in `plain.rs`, and `a_database_on_two_volumes_runs_only_while_both_are_owned` in `cgroups.rs`.
