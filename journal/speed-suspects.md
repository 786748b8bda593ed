# Where the remaining time may go

**Nothing on this page was measured or built.** It comes from reading the code at 5bad5c8, with figures quoted from [database-speed.md](database-speed.md),
[pacing-writes.md](pacing-writes.md) and [contiguous-writes.md](contiguous-writes.md). Gains are guesses. It orders the next experiments.

## The urgent path and the databases

Steer by the median time from one write of the log to the next, which has thousands of samples. pgbench's rate has 10% of noise, or 70 µs,
so the options that "gained nothing" in earlier trials may each have gained 10 to 40 µs.

| Suspect | Why | Experiment |
|---|---|---|
| **The benchmark's dirty limit** | A mount may hold half the reserve dirty, and the reserve is a 32nd of a node. The benchmark's nodes of 1.5 GiB give 24 MiB, where real nodes give 8 GiB and the local side has no limit. The kernel then writes pages back all the time, and may put the log's writer to sleep. It cannot explain MariaDB's direct writes, or `steady`. | Give the nodes a realistic capacity, and compare whole runs. That would correct the benchmark, and be no gain. The limit itself must stay (C11). |
| Two flushes in series | The disk has one queue and no FUA, so the second copy waits for the first one's flush, with the leader's write in between. | Write the leader's copy at the first ack. With a disk for each replica that turns the second of three into the slower of two, so judge it with `--own-disks`. |
| The loop device's completion | A reply only raises a soft interrupt, which runs when the gateway next gives up its core. | Yield straight after an urgent reply. Perhaps 5 to 15 µs. |
| Hops cost three times their microbenchmarks | 28 µs against 6 for a small message, and 50 against 19 for 40 KiB. The hashes are only 5 µs of that. Urgent connections carry data one way, so each message may cause an inline ack. | Time each system call. Try delayed acks, and sending in parts of 16 KiB so that both ends copy at once. One io_uring for sockets would save only 1 µs a hop. |
| The file system's journal | Each write of the log in a new tick updates the inode, and can wait for a commit behind a checkpoint. | `lazytime`; 32 requests together with no throttling. |
| A read's buffer and connection | It is a fresh, zeroed heap block, and a reply of 16 KiB counts as bulk, so it never extends the polling window. | Huge-page slots for reads. The steps add up to about 2.5 times a local read of 43 µs. |

The third and fourth rows may give 20 to 40 of the 90 µs that pgbench needs. Followers that acknowledge to the gateway may give 30,
but must now respect [full rounds](full-rounds.md) and the checksums in acks.

## The disk

This disk takes about 6 µs a page and 16 µs an operation, and completes nothing until it has taken all that is queued.
An append is two or three trips in series, and each waits for whatever three nodes have queued.

- **`steady`'s tail.** Pages leave in batches of three or four, each with a header and a flush: about 35,000 operations a second, so nearly every append meets bulk.
  Holding pages during an append comes too late. Instead, give bulk the pause *after* an append: release what fits the smoothed pause, and hold the rest until the next append ends
  or is overdue. That flatters an evenly paced log, so judge it on a Poisson log, a closed loop and the traces. `FAST_APPEND` also turns pacing off just when appends stay slow.
- **`pages`.** In an aged store free runs are about four pages, so 16 pages take five writes and a flush. That makes 37 µs a page for three copies, or 27,000 a second, as measured.
  Nine tenths of the local rate needs under 0.2 operations a page. Longer batches would give about 10%. Keeping hot pages apart takes 16 pages to three writes on paper,
  and lost only on a disk in its slow state. A scattered batch's sync is also a second round through an io_uring thread.
- **Waits of 186 to 423 ms on tmpfs.** A file grows by one `fallocate` of up to 1 GiB, which holds the inode's lock, and the loop's own inline write then blocks.
  Allocating in steps of 1 MiB should end that. It has not been reproduced.
- Journal commits and zeroing are written from the heap, and not from huge pages.

## The deciding threads

First time what is new on every write: the checksum in each ack, the chain of hashes, and `Preconditions::of`, which walks unapplied slots. Check too that fio is not the limit near 80,000 pages a second.

| Suspect | Remedy |
|---|---|
| Over many chunks each node has about five streaming connections, so some 21 threads poll. That would explain three times the CPU for a write | Let workers sleep, or share one, while the loop is saturated |
| A gateway's health check, every 400 ms, counts as an awaited read and shortens the turns for 100 ms | Do not count it |
| Each step makes several system calls for acks, challenges and echoes | One frame and one send for each peer and turn |
| `Replica::advance` runs every component three or four times a page, with about 20 lookups of peers | Advance a replica once a turn, and cache the peers' state |
| About a dozen B-trees are touched for each page, most with dense, rising keys. An entry is encoded twice | Rings and slabs; encode once |
| An idle node builds a report of all its replicas each second | Report from a set of those that changed |
| In a cold start, pre-votes back off to 3 s and redials to 2 s | Reset both when a peer's connection comes up |

Fat LTO and one codegen unit are untried.
