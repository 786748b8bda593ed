# Less bookkeeping for each page

## The problem

One volume over many chunks took only 1.2 to 1.3 times the pages of d0e0d35. The goal was twice, or 80,000 a second.
Everything here is **on tmpfs**, with all processes on one machine of 32 virtual cores (AMD EPYC).

## What was saturated

At 55,000 pages a second over 8 chunks, the three nodes' loops were over 90% busy, and the gateway's 40%.
**fio's one thread was 89% busy**, making and checksumming its data, so the benchmark could not have shown much over 60,000.
`--writers` now shares the depth and the pages among several threads, each with its own connection.

| A node's loop, at 18 µs a page | % of samples |
|---|---|
| Writing to tmpfs; GMAC; copying into aligned memory. These have [since moved](payloads-off-the-loop.md) | 20; 12; 4 |
| Short sends and receives; waking workers | 6; 3 |
| The index; freeing space | 6; 3 |
| Encoding and decoding | 6 |
| B-trees with dense keys | 4 |
| The allocator, partly counted above | 5 |
| The checksum in acks | 0.3 |
| The hash chain, `Preconditions::of`, the list of entries past a hole | too little to show: under 0.3 each |
| `Replica::advance`, beside its group's poll and effects | 0.7 |

The guesses that the new checks were dear, and that a replica was advanced too often, were wrong.
The loop's limit is about 55,000 pages a second with the first row, and 87,000 without it.

## What was kept

- A group's log and the store's held entries are sorted rings (`DequeMap`), in which a slot's place follows from its number. An insertion moves what lies between it
  and the nearer end. The window bounds that in a running group; in a replay it may be thousands of entries, which was not timed.
- The counts of shared blocks are in a sparse array, with a bitmap for each 64 words. A hash table would pause the loop when it grows.
- A frame's head is encoded into a slice, a stored number without a call, and a set of slots is decoded without the heap. An entry's header is not copied.
- The gateway's calls and jobs are boxed, since their trees moved them at each change.
- A polling loop reads its waker before it swaps it. This came later, and was not timed.

`pages --chunk-size 64M --depth 256 --writers 3` on 512 MiB of new stores, in alternating runs of 2 s, read back:

| | Thousands a second |
|---|---|
| Before | 51.5, 53.4 |
| **The first four changes** | 57.1, 64.2 |
| and jemalloc 5.3, preloaded | 56.3, 60.2, 60.7 |
| and mimalloc 2.0, preloaded | 54.4, 56.5, 55.0 |

The third round was cut short. The changes were not timed apart. In the profiles, releasing entries from the log fell from 0.9% to 0.4, from the store from 1.8 to 1.3,
`Counts::subtract` from 1.4 to 0.8, and a group's handling of messages from 2.5 to 1.7.

## What failed

**Another allocator** gained nothing, as the table shows.

**Pages that share one challenge each millisecond** ([the patch](work-per-page.patch), against 1af024f). A follower's ack confirms an entry too, so that is safe, and saves four system calls a turn.
Runs of 1 s suggested 8% more pages. Longer ones on a quiet machine did not. These are three runs of 3 s each, or of twice that for the first row, on 512 MiB aged with 1 GiB, read back:

| | d0e0d35 | 1af024f | With shared challenges |
|---|---|---|---|
| 8 chunks, 256 in flight, thousands a second | 29, 31, 32 | 55, 60, 64 | 51, 53, 63 |
| Its worst round | 22 | 38 | 35 |
| Its nodes' CPU for a page, µs | 108, 98, 95 | 150, 130, 122 | 159, 146, 123 |
| One chunk, 64 in flight | 30, 29, 29 | 34, 37, 38 | 32, 40, 33 |
| `busy`, % delivered | 50, 54, 47 | 70, 72, 77 | 73, 85, 60 |
| Its log's p99, µs; the floor's was 189 to 245 | 610, 692, 569 | 1,253, 1,188, 1,155 | 1,204, 1,057, 1,237 |

The middle column is the patched build with sharing turned off. Workers then never polled, and waking them took 23% of a hot chunk's leader. That has since changed, and was not timed again.
Every run of the first row had a longest wait of 120 to 230 ms.

**Fat LTO** with one codegen unit in the last crate took about seven minutes of one core to link. The binary was never timed.

## Thirty peers

Each three nodes had two cores and no workers, and one volume of 30 chunks with 64 pages in flight. Runs of 1 s, not read back:

| The nodes' CPU for a page, µs | Runs | Short sends | Long sends | Receives | The rest |
|---|---|---|---|---|---|
| 3 nodes | 102, 85, 92 | 7 | 6 | 8 | 71 |
| 30 nodes | 168, 192, 169 | 41 | 12 | 22 | 94 |

That is **1.8 times, against a goal of 1.15**. Another cluster of 30 gave 149, 133 and 133, and one with shared challenges 146, 146 and 142.
Nothing that walks the peers shows in the profile. A node acks about 250 entries a second to each peer, so sharing a send would mean holding an ack for milliseconds.
Only fewer peers ([cells](separate-machines.md)) or fewer packets would help. Delayed TCP acks might save 10 µs, but could stall a sender whose window is small; they were not tried.

## An idle node

The worst of 30 nodes with 400 replicas each used 0.15 to 0.21% of a core, so rebuilding the report each second was left alone.

It held **33 MiB, against a goal of 32**. Of that, 15 is the shared program, and about 12 is heap that the C library keeps because formatting freed a buffer of 16 MiB.
With `STEP_BYTES` in `store/src/format.rs` at 4 MiB it held 21. That is not kept yet, because it shifts virtual time, and
`an_election_ends_while_writes_saturate_slow_disks` then waits 6.4 to 6.7 s where 6 are allowed.

That scenario failed under 3 of 13 small shifts of timing, and `connections_that_die_twice_on_a_slow_link_are_replaced_twice` under 2, with a needless election.
Both were before the fair scheduler. The second was [bug 571](bugs/571-leader-deposed-before-it-was-redialled.md). The first no longer fails: with 60 seeds for its virtual hardware it waits 3.1 s at most. Which change ended it was not traced.

## Next

The leader's largest costs of ours are encoding each entry for two followers (3.6%), the tree of admitted requests (1.5%), the store's tree of unwritten pieces, and regrowing outboxes and batch headers.
The gateway's loop would saturate near 120,000 pages a second.
