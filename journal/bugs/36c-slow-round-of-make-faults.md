# 36c. One round of `make faults` failed on an overloaded machine

## How it showed
Round 3049878610 failed at 161ab0e with "C13: redundancy did not come back", at a load average of about 150 on 32 cores. Every chunk had three
replicas in sync. But for 90 s, 6 to 19% of the requests missed the round's `--io-timeout` of 300 ms, so health said "slow", and the check waits for ok.

## Cause
The machine's load, and not [bug 26](26-writes-starve-other-work.md). The first run's history was not kept, so the round was run twice more at 161ab0e: at a load average of
about 100, and with its disks in memory on one core that it shared with four busy loops. Both failed in the same way, after different faults, with 6% and 9% of the
requests timing out. These are the timeouts in the last 80 s of the first of them:

| Requests | Reads | Writes up to 8 KiB | Longer writes | Median wait of a longer write |
|---|---|---|---|---|
| Across the border of chunks 0 and 1 | 52% | 76% | 79% | 303 ms |
| Within 128 KiB of it | 23% | 29% | 35% | 263 ms |
| Further from it, in the same two chunks | 0.6% | 1.5% | 1.6% | 29 ms |
| At the other borders | 0.4% | 0.5% | 1.1% | 28 ms |

The workload sends a third of its requests to that border, and most of those near it overlap, so they must take effect one after another (C3).
A write took about 25 ms on that machine, and at that pace the chain cannot keep up with 1,500 requests a second. Health was right.

Bug 26 starves copies, and starves bulk writes and reads behind urgent writes on a leader whose disk is 32 MiB behind. No copy was running. It would strike a whole
chunk, whatever the offset, and spare short writes. Here the same chunks and leaders answered promptly 128 KiB away, and short writes fared like long ones.
With bugs 26 and 31 fixed (127b018), the round failed in the same way at a load average of about 80, with 6% of the requests timing out, again at that border.
No quiet machine was to be had for the opposite control.

Round 3620194770 failed in the same way at 1d5d7ec, at a load average of about 110. Every replica was in sync, the median request took 10 to 110 ms, and
over 1% of the requests reached the timeout in every period of 5 s. On an otherwise idle machine, `make faults` then passed 41 of 41 with new seeds,
once with that program and once with that of 760372a.

## Fix
None, and the check is unchanged. Every fifth round has the short timeout, and needs a machine that can answer a write in a few milliseconds.

## Test
`parvol-faults run --only none --faults 50 --seed 3049878610`.
