# Short transfers first, and bulk in rations

*A node under a stream of pages no longer sleeps, and takes longer turns: see [pacing-writes.md](pacing-writes.md).*

## The problem

One thread in the gateway and one in each node serve both pages and log appends. Under `busy` on tmpfs an
append took 0.8 to 1.3 ms at the median, against 76 µs through the C relay, which gives the log processes of
its own. Separate connections kept appends out of the pages' queue in TCP, but not out of their way in the loop.

## How it was measured

The workloads of `make bench` through fio, on a volume of 320 MiB, in alternating runs of 1 to 4 s, with the
options switched inside one running cluster. Figures are medians of 3 to 6 runs. **The machine (32 virtual
cores, Intel) had other work throughout**, at a load of 12 to 50. Two equal configurations differed by 13% in
pages a second and in p99, so smaller differences mean nothing. These runs did not read their data back.

## The profile

A saturated leader on tmpfs, at 33,000 pages and 2,000 appends a second, as shares of its core:

| Sending to followers and gateway | Writing to tmpfs | Receiving | Our code | Of that, copying | Of that, checksums |
|---|---|---|---|---|---|
| 31% | 27% | 14% | 26% | 5% | 2.5% |

No other function of ours has more than 1.4%. So there was little work to remove, and much to reorder. A trace
of the time between two looks at the sockets showed two causes of waiting: a turn that took in, sent twice and
wrote 256 KiB of pages; and bursts of 300 to 500 µs after each commit of the journal, which freed up to 2,048
runs of blocks and ranked their segments in one turn.

## What was tried

Each table is one series; compare only within it. The log's p50 / p99 are in µs.

| Unpaced pages, one run of 4 s | Log | Pages/s |
|---|---|---|
| Everything in order of arrival, 256 KiB a turn | 824 / 2,507, and only 1,187 of 2,000 a second | 31,500 |
| **Up to 12 KiB goes at once; longer transfers share 64 KiB a turn** | 190 / 619 | 33,100 |

| `busy`, with those rations | Log | Pages/s |
|---|---|---|
| Free 2,048 runs a turn | 223 / 700 | 29,400 |
| **Free 16, and more only for a long queue** | 212 / 451 | 29,400 |
| The same, with rations of 40 KiB | 179 / 342 | 30,300 |
| The same, with 100 KiB | 248 / 467 | 36,900 |
| The C relay | 89 / 181 | 39,100 |

| `busy`, with both | Log | Pages/s |
|---|---|---|
| Long disk writes start in the turn that brought them | 220 / 457 | 28,800 |
| They are rationed too | 193 / 360 | 34,300 |
| **And taking in more bulk waits up to four turns, not two** | 166 / 416 | 31,700 |
| The same, with 100 KiB | 186 / 434 | 34,500 |

The size of the ration trades the log's tail against pages a second. No size gave both the relay's rate and
twice its p99 here. What remains is the leader's own share of kernel copying, and only a second thread for
bulk would take that out of an append's way. It was not built.

**Reads** start on the disk before the followers are asked to confirm the term: 130 µs at the median against
145, in single runs of 2 s. In a trace of one that took 125 µs, the disk had 72, fio and its socket 21, and
the gateway, the two hops and the leader's own work the rest. The confirmation came back in 17 µs, so asking
one follower in place of two would save processor time and no waiting.

**A node under a stream of pages sleeps**: it does not poll while 64 KiB wait for its disk and it has seen no
log append or read for 5 ms. On the real disk, with 32 KiB as the threshold unless it says otherwise:

| Polls after an append for | `pages`: writes/s, µs of CPU in three nodes | `steady`: the log's p50, CPU |
|---|---|---|
| ever | 23,400, 133 | 537 to 791, 227 |
| 100 ms | 18,800 (a noisy run), 104 | 733, 231 |
| 600 µs, at 64 KiB | | 594, 198 |
| 300 µs | 24,100, 88 | 815 and 864, 170 and 179 |

A short time also saves processor time under `steady`, and seems to cost the log for it. The log's tail is what
the system is for, and p99 was too noisy to show that it is unharmed, so the time is one that steady traffic
never reaches. Its 5 ms lie between the values that were measured.

A write's buffer is no longer zeroed before it is filled, which was 1.9% of all samples under `pages`.

## What failed

- Handing long writes on tmpfs to io_uring's worker. The worker holds the file's lock, and the loop's own short
  writes then waited for it for up to 1.4 ms.
- Putting bulk off for disk completions as for short messages. Under `steady` it gave 676 µs against 537.
- CUBIC in place of this machine's BBR, in case pacing held packets back: 228 / 635 against 206 / 692.
- The guess that the second checksum of each payload, or the allocator, mattered. Each is about 1% of the leader.

## What it costs

Smaller portions are more system calls and more wake-ups. With the machine overloaded, at a load of 45 to 80,
`busy` carried 16,000 to 22,000 pages a second with rations and 26,000 to 32,000 without, though twice the
appends or more at a quarter of the median wait.
