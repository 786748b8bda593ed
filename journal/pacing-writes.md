# Writing pages in portions, from huge pages

## The problem
The store of [contiguous-writes.md](contiguous-writes.md) took 0.6 times the floor's pages, did not carry `steady` at 80% full,
and sometimes stalled for 143 to 404 ms. It had no profile.

All runs were on two quiet virtual machines of 32 cores, called A and B, each with one virtio disk under ext4. Times are in µs.
On A the floor alone took from 27,000 to 51,000 pages a second within two hours, so compare only within a table's column or a run.

## The profiles
They are from A, on 4 GiB, aged.

**`steady` waits for the disk's queue.** In a trace of block requests, the disk took everything that was queued before it completed any of it.
A log append's write took 95 µs at the median and 488 at p99, when it followed the page batches of three nodes. The flush after it took 54 and 362.

**`pages`, half full, is limited by the leader's thread,** which was 95% busy. A follower was 68% busy. With nearly every batch
in one write, just after filling, the rate was still only 22,000 a second.

| Our code | Of that, copying | Sending | Of that, waking followers | Starting disk writes | Receiving |
|---|---|---|---|---|---|
| 40% | 5% | 32% | 7% | 13% | 8% |

**`pages`, 80% full, is limited by operations.** For 18,800 pages a second each node made 3,100 batches, 16,100 writes and 210 commits of its journal.
A batch had only six pages, because scattered batches did not wait to grow, and each paid for a header and a sync.

**The disk charges for fragmented memory.** Direct writes from 16 threads took 143 to 149 µs of disk time for 256 KiB in
scattered 4 KiB pages of memory, and 76 to 79 from a huge page. For 64 KiB it was 30 against 25. For 16 KiB there was no clear difference.

## What was tried
Commit e8c9827 has the options as switches that change while a cluster runs. One run of fio went on while the options took turns of 250 ms in random
order, so all met the same disk. Each row has 2.5 to 7 s in all. These runs were not read back.

| Pages a second | A, half full | A, 80% full | B, 80% full, three runs |
|---|---|---|---|
| As it was | 17,885 | 13,847 | 16,059, 12,371, 11,951 |
| Polling under a stream of pages, in place of sleeping | 20,220 | | 17,490, 12,128, 15,039 |
| Writes from huge pages | 21,365 | | 16,030, 13,649, 13,809 |
| **Both** | 24,138 | 18,127 | 19,771, 14,771, 16,643 |
| Both, and **every batch grows until the last has ended** | 26,320 | 19,499 | 21,284, 15,861, 15,913 |
| Both, and no batch waits to grow | 22,536 | | |
| Both, and a kernel thread starts long writes | 26,030 | 19,524 | 18,998, 16,872, 16,161 |
| Both, and 128 KiB of bulk in a turn of the loop | 22,823 | | 22,088, 15,443, 17,461 |
| Both, and **256 KiB** | 26,673 | | |

The kernel thread added nothing to long turns (24,760 against 25,237), so it was dropped. A node takes long turns only after 100 ms without a log
append or a read. The trial gave them to the gateway too, and the final code does not.

A *portion* is the part of a batch that the disk is given at once. Its cost is its 4 KiB blocks, and four more for each operation.

| `steady`, the log's p99 | A, half full | A, 80% full | B, 80% full, three runs |
|---|---|---|---|
| As it was | 1,755 | 2,673 | 1,994, 2,196, 5,642 |
| Huge pages | 1,124 | | 1,675, 1,681, 5,168 |
| And no batch waits to grow | 1,355 | | 2,268, 2,189, 3,315 |
| Huge pages, and portions of cost 8 | 1,115 | 1,474 | 1,315, 1,308, 2,087 |
| **Portions of 16** | 1,046 | 1,486 | 1,317, 1,369, 1,695 |
| **Portions of 32** | 982 | 1,586 | 1,410, 1,346, 1,860 |
| Portions of 16, given up when two batches wait and not three | 1,153 | | 1,742, 1,801, 4,660 |

We chose 24. **Portions cost pages when both streams are saturated.** With 2,000 appends a second offered beside pages flat out, appends rose from
1,082 to 1,523 a second and their p99 fell from 2,025 to 1,660, but the writes of pages fell by 27%. The log is what a database waits for, so we accept that.
A disk that needs more than 400 µs for every append gets whole batches, since it would idle between portions. That limit was reasoned, not measured.

**Headers left gaps.** Each 4 KiB append left a free block where its header had been, and no page fits there. A store with less than a third free now puts
the header behind its payload, and starts a later append on that block. At 80% full, after 60,000 appends with this, the store took 18,700 pages a second.
After 60,000 more without it, it took 15,200 to 16,600. That is one run, and not alternated. The price is that such a log is read back in more operations, which was not measured.

**Keeping hot pages apart** lost. Commit f4091aa puts pages that were written twice in a short time into segments of their own. It was meant to make
the area being written smaller, for the reason below. On B it changed nothing that mattered, and it was not measured on A or at 80% full.

## The stalls
B's disk slows down once a large area has been written, with no parvol running. These are runs of fio, 40 s each and in this order,
with synced sequential writes of 256 KiB in a circle:

| Area, GiB | 3 | 12 | 24 | 16 | 20 | 3 |
|---|---|---|---|---|---|---|
| MiB a second in the slowest and fastest 4 s | 1,052 to 2,576 | 1,149 to 2,417 | 347 to 1,787 | 298 to 1,367 | 460 to 1,262 | 507 to 1,243 |
| Longest wait, ms | 6 | 5 | 58 | 36 | 19 | 47 |

Three nodes of 8 GiB write over 24 GiB, and `steady` needs 620 MiB a second. The floor's pages go round in 3 GiB. This looks like a host that caches
the disk and throttles its writer, which we cannot see from inside. During a half-full run with a stall of 195 ms, another process that wrote
50 times a second to its own file stalled for 86 ms. With a volume of 2 GiB the longest wait in ten minutes was 43 ms.

So the likely cause is the disk, and **the stalls are not fixed**. The store can only avoid them by spreading over less space, and an operator can have that
by giving nodes less capacity. Our first guess was the file system's journal. A's ext4 has none, and the stall of 195 ms came long after the files had stopped growing.
One stall of 313 ms on A, while a volume was first filled, did not recur under a trace, and is unexplained.

## Every run of the result
These are runs of `make bench`, with the same ramp for every target. Each round was read back. All but the last two are of 88c159b as it was
before it was rebased onto the classing of writes by behaviour, or of f4091aa where the row says so. Each cell has one value for each round.
The floor does not use huge pages, which is one reason why parvol can beat it.

| Machine, volume, round + ramp | steady p99: floor | parvol | Pages a second: floor | parvol |
|---|---|---|---|---|
| A, 4 GiB, half full, 8 + 4 s | 905, 1,020 | 864, 1,020 | 32,426, 27,414 | 28,340, 28,077 |
| A, 4 GiB, 80% full, 6 + 2 s | 659, 578 | 578, 522 | 48,574, 48,749 | 34,413, 35,946 |
| A, 3 GiB, half full, 6 + 2 s | | 494, 766 | | 32,703, 32,370 |
| The same, first writes | | 1,221, 1,036 | | 29,125, 32,920 |
| B, 4 GiB, half full, 8 + 8 s | 1,155, 913, 1,139 | 5,865!, 7,438!, 8,847! | 33,473, 35,804, 36,917 | 9,191, 7,434, 9,138 |
| The same, hot pages apart | 963, 1,122, 1,155 | 1,450, 11,076!, 4,817! | 32,030, 34,864, 29,348 | 7,767, 8,572, 7,841 |
| B, 4 GiB, 80% full, 8 + 8 s | 6,390!, 1,057, 1,499 | 8,585!, 1,401!, 1,761 | 38,408, 35,926, 34,030 | 13,436, 19,309, 18,109 |
| B, 2 GiB, half full, 6 + 3 s | 1,057, 1,012, 848 | 1,532, 1,352, 1,253 | 38,787, 33,330, 33,058 | 28,933, 24,593, 21,905 |
| The same, on loop devices | | 1,974, 1,663 | | 23,124, 25,928 |
| B, 2 GiB, half full, 5 + 2 s, 84b2d7c | 1,044, 1,057 | 1,532, 1,548 | 34,654, 29,958 | 27,169, 23,995 |
| B, 4 GiB, 80% full, uniform, 6 + 2 s, 84b2d7c | | | 31,903, 31,904 | 6,857, 14,283 |

A `!` marks a round that delivered less than 98%. The first run and the first on 2 GiB reached their time limit before the replicas had been compared.
One more run on A, 80% full, was cut off after one round of 4 s: p99 was 2,605 before this work and 1,028 after it.

| B, 2 GiB | |
|---|---|
| commit, p50 / p99 | 371 / 594, 420 / 659 and 408 / 668. The floor: 309 / 485, 346 / 537 and 350 / 528 |
| commit on loop devices | 561 / 946 and 602 / 979 |
| steady for ten minutes | 99.9% delivered. p99 1,794, p99.9 3,588, maximum 42,655. The worst 10 s had a p99 of 4,692 and the median 1,422 |
| large-appends at 84b2d7c, p99 | 1,614 and 1,532. The floor: 1,057 and 1,139 |

## The distance left
[The figures of that time](figures-of-0.1.md#the-headline-run) set these against the goals. Only one run had the headline's five rounds of 10 s: on A, at 66ba202.
Its p99 was 578, 602, 537, 692 and 725, against 428, 522, 412, 651 and 618 for the floor, and 309, 230, 309, 578 and 791 for the local file. So parvol did not beat the floor there,
and the 1.16 times local of the shorter run became 1.95.
- On a disk like B's, the headline's size is not carried at all.
- First writes have 1.8 times the aged p99, against a goal of 1.5. The worst 10 s of ten minutes have 3.3 times the median's, against 1.5. Uniform pages at
  80% full reach 0.33 times the floor on B, against 0.55, and 0.74 on A (24,181, 23,805 and 22,620 a second against 36,238, 32,308 and 31,953, at 66ba202).
  None of the three has a profile or a design of its own.
- Under `steady` on A a node spends 2% of its time in stretches of over 100 µs advancing its replicas, and 1% on the index. An append that arrives then waits.
- The leader's one thread probably still limits pages. A second thread for bulk was not built.
