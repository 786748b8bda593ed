# A mount that outlives its gateway

## Problem

The gateway was a thread of `parvol mount`. Any panic in it, and any upgrade, took the file system and the database down.

## Who keeps the kernel's end

The mount's own process does, and the gateway is its child. The alternative was systemd's store of descriptors, which does nothing for a mount outside a unit.
A gateway exits as soon as its mount dies: it could go on, but nobody would stop the database at a takeover.

## Unanswered requests

The kernel hands out each FUSE request once.

| Option | Verdict |
|---|---|
| `FUSE_NOTIFY_RESEND` | Needs Linux 6.9, and Debian 12 has 6.1 |
| Pass requests through the mount's process | One more hop and wake-up for every request |
| Copy each request to shared memory after reading it | A kill between the two loses it, and the file system hangs for ever |
| **Read each request straight into shared memory** | Chosen: one mechanism for every kernel, at the cost of one copy of a write's data |

Three cases came from reasoning about the kernel's code, and not from a failure:

- **Killed between a reply and the release of its slot.** An empty reply to the request's *interruption* has no effect, and fails with ENOENT if the request has ended. The successor asks that of each slot.
- **A page fault during the kill.** The kernel fails a request whose buffer it cannot pin, and its slow path refuses a dying process. So slots are locked before use, and a read's reply is sent from its slot too.
  A page that the kernel is migrating at that very moment could still fail one request.
- **Overlapping requests answered out of order.** Repeating the earlier one would undo the later. The front end submits a request only when those that it conflicts with have been answered.
  A [rewrite](database-speed.md#rewrites-of-a-page-overlap-in-time) has since been let go at once, and only its answer waits.

## Never taking the volume back

The successor asks for exactly the epoch after the mount's last. A gateway that dies after the manager has answered, and before the mount knows, would leave the mount
unable to tell its own epoch from a stranger's. So the mount chooses the token, a gateway reports its epoch before using it, and the token changes only with that report.
Either the next gateway repeats the request and gets the same, unused epoch, or it asks for the one after.

The request names only an epoch's number, so the successor first compares the cluster and the timeline as well.

It also checks that the host has not been [restored from a snapshot](bugs/215-successor-of-a-restored-gateway.md), which the first version did not.

## Reloading

A reload is a crash on purpose: the old gateway is killed, once the new program has started and reached a manager. Draining it first would be a second mechanism, and would wait for a
hung gateway, which is when a reload is wanted most. A crash starts the program that last served, through an open descriptor, so that it never brings an upgrade that nobody asked for.
The signal is SIGUSR1, since SIGHUP also comes when a terminal closes.

## The pause

fio wrote and verified 4 to 256 KiB at a depth of 64 on a file, through `fuse`, while the gateway was killed again and again (eb3aea2, stores on one disk). No request failed.

| Volume | Kills | The longest wait, with the time in fio's own queue |
|---|---|---|
| 1 GiB | 73 | 131 ms |
| 2,000 GiB in 200 chunks, with TLS | 23 | 248 ms |
| 1 GiB with TLS, on a machine with a load of 60 on 32 cores | 77 | 690 ms |

The goal of 0.3 s is met on a quiet machine. TLS adds about 25 ms of processor time to each start, much of it to seed the random generator. A gateway that stood by would save that, for one more process a mount.
