# Writing bulk in the pauses of a log

## The problem
Under `steady` the log's p99 was about twice the local disk's, and `pages` reached half of its rate. The goals are 1.0 and 0.9. **Both are missed.**

All runs were on virtual machines of 32 cores with one virtio disk under ext4, and a volume of 2 GiB on aged nodes that were half full. Times are in µs.
In the trials, options took turns of 240 ms within one run of fio, with 1.5 to 3 s for each. Those runs were not read back.

## The traces
- **A flush takes about 50, and flushes run one at a time.** An append's three copies need two or three. Nearly every append also met [portions](pacing-writes.md) of pages.
- **The slowest appends mostly followed half a MiB from each node.** Portions fall behind, pacing gives up, and three nodes write their backlog at once.
  The disk completes nothing until it has taken all of that, which takes 400 to 700.
- **Part of the tail is the host's.** With no pages at all, 1,000 appends a second had a p99 of 1,543 and 1,604, where the local file had 793 to 1,051 under `steady`.
  Most gaps of over 500 lay between waking fio and its running, or between a request and the disk's interrupt. The volume has more such wakes than a local write.
- **`pages` leaves the disk idle or flushing about half of the time.** It took 1 MiB in 12 writes in about 220. The 64 writes in flight move as a convoy.

## What was tried
The store forecasts the next append from the last 16, by their period or by their pause, whichever varies less. It starts a batch when an append ends, and holds what would not finish in time.

| `steady`, the log's p90 / p99 | Run 1 | Run 2 | Run 3 | Run 4, on a disturbed host |
|---|---|---|---|---|
| The local file | 499 / 1,051 | | 411 / 832 | 802 / 3,190 |
| Portions | 803 / 1,765 | 832 / 1,760 | 699 / 1,428 | 1,623 / 3,489, 93% delivered |
| Portions, and a batch's sync waits for an append | 937 / 1,703 | | | |
| One batch of up to 512 KiB in each pause | 697 / 1,413 | 849 / 1,644 | 646 / 1,231 | |
| As many as fit in the pause | | | 583 / 1,044 | 1,476 / 3,403, 95% delivered |
| That, and every write is synced by itself | | | 612 / 1,223 | |
| As many as fit, and a backlog is held too | | | | 1,452 / 3,631 |
| **That, and portions grow with the backlog** | | | | 1,516 / 2,871 |

Pauses cut the disk's requests for each copy of a write from 0.72 to 0.50, and its flushes from 0.17 to 0.135. Run 4 is too noisy to judge its last two rows, which rest on the trace.
A delay of 60 after each append was worse, but that trial lacked its timer.

| Other logs, p50 / p99 | Random intervals | No intervals |
|---|---|---|
| Portions | 412 / 1,357 | 363 / 810 |
| With the forecast, which declines such logs | 434 / 1,340 | 362 / 809 |
| A forecast however short the pauses | | 378 / 1,016 |
| Portions twice as long | 427 / 1,305 | |
| No portions | 500 / 1,513 | 379 / 902 |

**On a second, quiet machine the median gained and the tail did not.** The versions alternated, with one round of 4 s and no ramp. The new one lacked the last two rows of the first table.

| | p50 | p99 | The local file's p99 |
|---|---|---|---|
| Portions | 774, 750, 807 | 1,614, 1,778, 1,679 | 1,548, 1,171, 1,286 |
| Pauses | 709, 627, 659 | 1,794, 1,712, 1,696 | 889, 1,090, 938 |

Two more changes have no figures of their own. A burst is not paced down to its last batch, and portions stop when the log falls silent, since MariaDB waits for such bursts.
Large writes and copies are paced like pages.

## Pages
No shape of batch changed the rate. The local file took 50,000 a second.

| Pages a second | Run 1 | Run 3 |
|---|---|---|
| As it was | 23,290 | 29,653 |
| Never in portions | 21,710 | |
| Batches wait until they have 512 KiB | 23,548 | 29,145 |
| Every write is synced by itself | 23,348 | 29,212 |
| A second batch starts at 64 KiB; at 128 | 21,418; 22,489 | |

Three nodes spent 200 to 230 of CPU on a page, half of it in polling workers, and 143 once those slept.

A model of the allocator alone counted writes for each page, with a skew of 0.9. Keeping hot pages apart also costs each batch one more write, which leaves about 7% of the disk's time to gain. It was not built again.

| The space, in multiples of the data | 2.3 | 1.3 |
|---|---|---|
| The longest runs | 0.21 | 0.65 |
| A second cursor for hot pages | 0.175 | 0.59 |
| Segments of their own for hot pages | 0.134 | 0.49 |

## Long waits on tmpfs
One `fallocate` of up to 1 GiB holds the inode's lock, for which the event loop's own write waits. On tmpfs it now goes in steps of 1 MiB.
In a small program on a busy machine, a writer's longest wait was 684, 631 and 466 ms beside one call, and 8 to 9 ms beside steps.
That fits the volume's single waits of 186 to 423 ms, which were not measured again.

## What to try next
- Find where the convoy of `pages` waits. A write takes 2,100, of which the disk has about 800.
- Give the journal's commits and the index's pages a pause of their own, and one sync.
- On fresh space ext4 writes the inode after each portion, so longer portions should suit first writes.
- The recorded traces, `--own-disks`, first writes and a comparison with d0e0d35 were not run.
