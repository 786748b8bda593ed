# How much room a store keeps, and when pages leave

*The small file, and not holding pages for a log append, are superseded by [contiguous-writes.md](contiguous-writes.md).*

## The problem

Under `steady` the log's p99 was twice that of a C relay that makes the same three copies, and `pages` reached half its
rate. The processors were not the first limit: in a profile of `pages`, a third of the loops' time was polling. The
disk's counters showed the difference. The relay writes in sequence, 24,000 operations a second for 38,700 pages. We wrote
into the gaps that overwrites leave: 58,000 operations for 20,000 pages. This disk ends near that many.

All figures are from a quiet machine, alternating with the relay. They are medians of two to five rounds, and differ by a
quarter between runs. The data was not read back.

## Room

More free space makes longer gaps. The log's p99 is in µs.

| Volume | The file is | steady: ours / the relay's | pages a second: ours / the relay's |
|---|---|---|---|
| 1 GiB | 1.3 times the data | 2,638 / 1,221 | 20,000 / 38,700 |
| 1 GiB | 1.7 times | 2,245 / 1,221 | 22,000 / 38,700 |
| 1 GiB | 3.4 times | 1,712 / 1,188 | 19,100 / 32,000 |
| 1 GiB | 3.4 times, and pages gather (below) | **1,188** / 1,188 | 19,100 / 32,000 |
| 4 GiB | 3.1 times, and pages gather (1a17fff) | 7,635, 56% of appends delivered / 1,745 | 17,100 / 10,100 |
| 4 GiB | **1.3 times, and pages gather** (275214c) | 2,834, 88% delivered / 1,548 | 9,700 / 35,600 |

On the small volume, spreading met the goal, and it shipped. On the larger one it was a disaster. Growing means writing
25 GiB of zeroes beside the load, which took the first minute and more, and with 37 GiB in use the virtual disk kept falling
to a quarter of its speed, for the relay too. The pages of the last two rows mostly show which side met such a spell.

We keep the small file. It is worse at its best, but has no long bad start, and does not take three times the space.
Growth beyond half its goal waits until no log append has been seen for 100 ms.

## When pages leave

| steady, the log's p99 | Scattered gaps | Long gaps |
|---|---|---|
| Four batches in flight | 2,638 | 1,712 |
| Two, unless a batch is full | 2,703 | 1,532 |
| One, unless a batch is full | 3,555 | 1,188 |
| Pages wait while a log append is in flight | 3,162 | 2,056 |
| At most one batch in 500 µs | 3,326 | |
| Each write of a batch synced, and no shared sync | 4,686 | |

Gathering helps where pages join into one write, and hurts where it only makes a longer burst. So a batch now waits for
the one in flight exactly while its pieces join up. The options were switches in a trial build that was not kept.

A header among pages now takes a whole page's room, and growth does not count gaps under 16 KiB. Before that, a run without
spreading decayed from 1,450 to over 10,000 µs within a minute. Slivers are the likely cause, but the disk's slow spells
may have had a part.

## Wrong guesses

- That holding pages back for a log append would clear its way. They then leave together, in front of the next one.
- That a header in a recycled place of its own would be nearly free. The second write took commit's p50 from 399 to 529 µs.
- That a result on 1 GiB would hold on 4.

## What to try next

Writing pages straight to allocated, unwritten space would spread a store without the zeroes. And with long gaps, `pages`
stayed near 19,000 a second while the disk had room, so the leader's one thread is the next limit.
