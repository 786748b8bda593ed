# Where the remaining time may go

**Nothing on this page was measured or built.** It comes from reading the code at 5bad5c8, with figures quoted from [database-speed.md](database-speed.md),
[pacing-writes.md](pacing-writes.md) and [contiguous-writes.md](contiguous-writes.md). Gains are guesses. It orders the next experiments.

## The urgent path and the databases

These have since been measured: see [commit-path.md](commit-path.md).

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

| Suspect | Remedy |
|---|---|
| A gateway's health check, every 400 ms, counts as an awaited read and shortens the turns for 100 ms | Do not count it |
| In a cold start, pre-votes back off to 3 s and redials to 2 s | Reset both when a peer's connection comes up |

Fat LTO and one codegen unit are untimed.
