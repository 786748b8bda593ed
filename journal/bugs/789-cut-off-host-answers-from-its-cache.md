# 789. A host that reached nobody answered from its cache after a takeover

## How it showed
The manual had stated it as a limit since [bug 168](168-fenced-database-answers-from-its-cache.md), and an independent reading counted it as a wrong answer. A mount that is cut off, or whose credential has expired, cannot learn of a takeover. Its page cache and its database answered with old data for as long as that lasted.
An independent test of the fix of [786](786-revocation-missed-or-overrated.md) showed the same for a mount that reaches the nodes, but whose grant a revocation has ended, and that reaches no manager for another.

## Cause
Nothing stopped a host that had not been told to stop.

## Fix
A mount holds a lease of 5 s. It counts from the sending of the latest request that a chunk answered, or that a manager confirmed. Each such request was sent before the takeover had fenced every chunk, and a takeover waits 7 s from then.
Either one chunk or a manager is enough, so neither a stall (C7) nor the managers' absence (C12) ends the lease.

The time is in shared memory. The gateway renews it, or the mount if the gateway is silent. The sentinel enforces it, so a paused mount neither loses its lease nor outlives it.
While it has expired, the sentinel suspends every process that has a file open or mapped, and holds up opens with fanotify, since PostgreSQL's postmaster has no file open.

| How to stop the users | Verdict, by reasoning |
|---|---|
| Kill them | A short outage would leave a dead database |
| SIGSTOP | `sudo` and `runuser` then stop themselves, and anybody's SIGCONT ends it. It is kept for a writer that something else traces, such as a second mount |
| The cgroup freezer | A user's cgroup may hold the operator's shell or the mount, so users would have to be moved, behind systemd's back. It needs a writable cgroup v2, and a crash would leave them frozen for ever |
| `ptrace` | **Chosen.** The mount needs that capability anyway. If the sentinel dies, the kernel kills the suspended writers and frees the rest |

| How a takeover knows to wait | Verdict, by reasoning |
|---|---|
| It always waits | Every failover of an NBD client would take 7 s longer, for nothing |
| A field in the metadata | It would not work until the level is raised |
| The manager's memory | A new manager would have to assume the worst |
| The owner's name ends with "(a mount)" | **Chosen.** A successor that is no mount adds "(after a mount)", since it may be replaced while it waits. An owner that the metadata has lost counts as a mount |

A pause of the whole host [cannot be covered](../impossible-at-the-edges.md#row-13-a-whole-host-is-paused). An independent test found more gaps: [1160](1160-old-answers-despite-the-lease.md) and [1161](1161-needless-stops-and-waits-of-the-lease.md).

## Cost
A takeover, resume or detach of a mounted volume takes 7 s longer. A host that reaches nobody for 5 s answers nothing, although nobody may have taken its volume.

## Tests
`parvol/tests/mount/lease.rs`.
