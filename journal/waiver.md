# Doing without witnesses where no resume goes unnoticed

## The problem
A machine that is resumed from an image of its memory has forgotten what it did since. Ruling that out with other machines costs each write a round trip, and makes a gateway
on a storage server wait for the slower follower. Most servers cannot be resumed unnoticed at all, and paid all the same. Nor did parvol read the signals that some hypervisors give ([bug 1470](bugs/1470-resumes-beyond-the-proof.md)).

## Which signals can carry a promise
Measured in guests of QEMU 7.2, with Debian's kernels 6.1 and 6.12:

| Signal | Result | Use |
|---|---|---|
| QEMU's default machine | No sign in 3 of 3 resumes. The clock did not jump | The default must be the safe mode |
| The VM generation id | Changed in 22 of 22 new QEMUs, and in 0 of 3 `loadvm` in the same one. Only root can read it, through `/dev/mem` | None |
| Its line in `/dev/kmsg` | Came in 12 of 12, once too late. 6.1 has no driver | Isolates, and waives nothing |
| Its uevent | Never came | None |
| `CLOCK_BOOTTIME - CLOCK_MONOTONIC` | Grows in a suspend, before processes thaw | Isolates. It is all that bare metal needs |
| VMClock | By its specification, it changes before the guest runs. Neither kernel has the driver, so it is tested only against a file with the same layout | Waives, if it has the generation counter |

VMClock's other counter, the disruption marker, promises only to show what disturbs the clock. So it isolates, at the price of a catch-up after each live migration, but alone it waives nothing.

## Where the check is
All that a second life sends or stores of its own making must have been decided before the image. So the signals are read *after* a decision and *before* it has any effect.

| Option | Why not |
|---|---|
| Once, when a step begins | An image can be taken within a step, which goes on taking input. |
| Once, when a step ends, dropping what is queued | This was the plan. But a step flushes in two places, closing a connection sends what is queued, worker threads send by themselves, and the store starts urgent writes early. Each would need a way to take bytes back. |
| In the sockets and the ring | The simulator would not run it. |
| **For each frame, and for each decision that skips its witnesses** | Chosen. Both are in `node/src/continuity/resumes.rs`, and nothing is ever taken back. A decision that fails the check waits for witnesses that it can no longer ask, and is dropped when the next step isolates the node. |

A reading first compared `CLOCK_BOOTTIME` with a coarse clock, and took 47 to 54 ns on a busy machine. Sleep also moves the time of day against the monotonic clock, and both of those have coarse forms.
Comparing them, and measuring properly only when that differs, takes 15 to 19 ns on a busier one.

## Who is waived
- **Every member of the group, or none.** A waived leader's entries would be safe beside a follower in doubt. But that follower can vote twice, or vote with a log that has forgotten a write,
  and a waived candidate would then ask nobody else. One predicate for all decisions was worth more than the faster entries in a mixed cluster.
- **A peer that has not answered since this node started is in doubt,** so a group is in the safe mode until it has.
- **The owner need not be waived.** If every voter notices its own resume, a majority knows what a resumed owner has forgotten. A waived owner beside a voter in doubt simply names no machine.
- **A gateway is not stopped by a signal,** since a suspend and a live migration give the same one. Its first version left the waived mode for good, which slowed a migrated database for ever and did nothing
  about a voter that was resumed at the same time on another machine. Now its next request to each chunk asks every voter, as the fence of a new owner would.

With a gateway on a storage server and a paused follower, the longest of 20 lone writes of 4 KiB took 357 ms in the safe mode, 4.9 ms with waived nodes and 2.4 ms with a waived gateway.
That is one run each, of real processes with stores in memory, on a busy machine.

## Telling bare metal
The processor's `hypervisor` flag is one switch away from lying: `-cpu max,-hypervisor`. So no device may have a virtual PCI vendor or subsystem vendor, and the processor must show `aperfmperf`, which hypervisors hide by default.
Arm has no such flags, and a process in a PID namespace may be checkpointed by its runtime, so both stay in the safe mode. A hypervisor that fakes all of it cannot be told from hardware by any test; `never_restored = false` is for that.
The positive case has been run only against files that stand in for `/proc` and `/sys`.

## Tests
Each of these was removed in turn, and a scenario of `signalled_resumes.rs` failed: the check of frames, the check of decisions, the isolation, the peers' part in the predicate, the waiver itself, the gateway's naming of any machine, and the end of its session.

Replicas with one boot id are waived, so every test on one machine would have left the safe mode untested. The fault lab and the databases' faults therefore give each host a boot id, by a bind mount.
The tests under `parvol dev`, `make audit`, `make scale` and `make scale-peers` still run on one boot id.
