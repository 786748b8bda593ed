# Measuring the log's tail in trouble

## The problem

Among 600 servers something is always slow, rebuilding or crowded. The benchmarks measured a healthy cluster with one volume, and the fault tests only that service resumes.
`make bench ARGS=--trouble` gives the log's p99 beside each trouble, over its p99 on the same cluster just before.

## Decisions

**A load of its own, not fio.** A rebuild lasts as long as it lasts, and a stutter counts only from its second second. So the load runs until it is stopped and keeps every request's times, and the window is chosen afterwards.
Each block's bytes follow from its place and its count of writes, so a neighbour's reads are checked as they arrive, and everything is read back after each run.

**What counts as delivered.** The requests answered in the window, over those that fell due in it. Dividing by the nominal rate would fail a short run of a few hundred random arrivals by chance.
A request that is 100 ms late is dropped, so that a stall before the window does not raise the rate within it. The waits include requests that outlast the window.

**A healthy run before every trouble.** It doubles the time, but the disk drifts by more than the goals allow. A row also fails if its healthy run was overloaded, since that flatters the ratio.

| Condition | How it is made | Rejected |
|---|---|---|
| Delay | The node is restarted in a group of its own. The firewall queues that group's packets, and a thread releases each after 100 ms | netem, which the kernel here lacks, and which cannot tell one process on loopback from another. A proxy at its port, which misses the connections that it opens |
| A slow disk | The FUSE relay of [head-of-line-blocking.md](head-of-line-blocking.md), mounted only after the healthy run | Leaving it mounted, which would slow the healthy run |
| A rebuild's speed | The node's replicas times the chunk size, over the time until it has none | The nodes' count of bytes copied, which rewards sending a page twice |

## What went wrong

- The first version waited 1.2 s for leaders to stop moving. A restarted node gets its chunks back after 2 s, so the delayed leader never led.
- It waited for a volume to return to its exact size after snapshots were deleted, and hung in two runs. Nodes report a size only when it has changed by a 32nd.
- With ageing of 512 MiB, healthy against healthy gave 1.07, 3.87 and 2.73: the second run of a new cluster was slow by itself. With 3 GiB it gave 1.09, 1.18 and 0.87.
  **So two runs of 4 s can differ by 20%,** which is nearly all that a goal of 1.25 allows.

The manager hears of freed space once a second, so the window of a deletion includes up to a second of calm. That flatters its row.

## Where it started

The nodes of 5e49b70, on the disk of an idle machine with 32 virtual cores. `steady` on two volumes of 512 MiB, three runs of 4 s on new clusters, which is shorter and smaller than the default.
The first seven rows were aged with 512 MiB, and the others with 3 GiB. The healthy p99 was 1.0 to 1.9 ms, but for one run of 2.5 and one of 4.4.

| Beside | p99, times healthy | Goal | p99.9, ms | Delivered, % | The rival's MB/s, median | Alone |
|---|---|---|---|---|---|---|
| Reads of 1 MiB | 64; 19; 44 | 2 | 90; 87; 85 | 2; 3; 2 | 1,805 | 1,845 |
| Writes of 1 MiB | 3.5; 3.0; 4.8 | 2 | 6.0; 7.4; 12 | 33; 34; 27 | 396 | 653 |
| Writes of 4 KiB, 64 deep | 3.0; 1.7; 5.0 | 2 | 7.3; 4.9; 8.0 | 44; 51; 41 | 114 | 182 |
| Writes of 8 KiB, 1,024 deep | 31; 15; 22 | 2 | 42; 27; 27 | 11; 19; 12 | 340 | 448 |
| A drain | 4.6; 9.1; 6.4 | 2 | 12; 25; 16 | 42; 37; 33 | 301 | 486 |
| A rebuild | 5.8; 7.7; 5.6 | 2 | 29; 34; 22 | 65; 51; 67 | 302 | 409 |
| A stuttering leader | 18; 16; 18 | 1.5 | 25; 23; 26 | 42; 50; 43 | | |
| A leader with 100 ms of delay | 192; 82; 172 | 1.5 | 202; 202; 202 | 0.5; 0.5; 0.5 | | |
| A paused follower | 1.16; 1.46; 1.18 | 1.25 | 2.2; 3.3; 2.1 | 93; 92; 92 | | |
| A follower's disk 10 ms slow | 1.59; 1.17; 1.31 | 1.25 | 2.4; 3.2; 2.6 | 99; 98; 99 | | |
| 0.1% loss | 1.00; 0.94; 1.66 | 1.5 | 3.6; 3.4; 4.8 | 100; 100; 100 | | |
| 20 snapshots | 1.02; 0.72 | 1.25 | 1.4; 1.9 | 99; 100 | | |
| Their deletion | 2.2; 1.3 | 2 | 2.9; 2.7 | 95; 96 | | |
| A backup | 1.8; 2.7 | 2 | 5.0; 5.2 | 100; 99 | 101 | |

The last three rows lack the run in which the benchmark hung. A paused follower misses the rate because it leads other chunks, whose pages wait 400 ms for an election.
One append at a time, 1,000 a second, needs a mean wait under 1 ms, and the healthy one is 0.6 ms. So on this disk the rate is a harder goal than twice the p99.

## Where it stands

The nodes of 7c79598, measured in the same way with 3 GiB of ageing. The rows that miss are those in which the rival moves hundreds of MB/s on the one disk that all four nodes share.

| Beside | p99, times healthy | p99.9, ms | Delivered, % | The rival's MB/s | Alone |
|---|---|---|---|---|---|
| Reads of 1 MiB | 4.55; 1.37; 2.64 | 6.9; 2.8; 9.4 | 58; 99.5; 95 | 576; 536; 612 | 2,578; 2,823; 2,246 |
| Writes of 1 MiB | 3.66; 2.54; 3.36 | 6.5; 3.9; 5.3 | 50; 96; 54 | 356; 306; 273 | 685; 574; 573 |
| Writes of 4 KiB | 1.30; 1.21; 1.43 | 2.3; 1.9; 3.0 | 100; 100; 85 | 71; 67; 74 | 175; 184; 138 |
| A drain | 3.57; 3.10; 2.51 | 9.4; 5.1; 6.5 | 64; 83; 58 | 143; 138; 137 | 525; 499; 451 |
| A rebuild | 2.36; 3.62; 2.76 | 6.3; 5.4; 8.8 | 96; 93; 68 | 148; 175; 166 | 479; 417; 358 |
| A stuttering leader | 1.33; 1.35; 1.36 | 2.7; 1.8; 3.0 | 100; 99.9; 100 | | |
| A paused follower | 0.90; 0.88; 1.09 | 1.9; 2.0; 3.5 | 94; 92; 94 | | |
| Snapshots' deletion | 1.89; 1.48; 0.97 | 3.4; 3.0; 2.6 | 99.8; 99.9; 99.9 | | |
| A backup | 1.54; 1.43; 1.93 | 4.1; 3.9; 5.7 | 99.9; 99.9; 99.2 | 101 | |

## The longest wait

`make failover` timed a probe of every chunk, from before the fault was made and over connections that it had cut on purpose to leave holes. That is not what a client waits, and it left out a node's return.
`make failover ARGS=waits` takes the longest wait of the load's own writes. One run of d901690 on a busy machine, where the longest healthy wait was 7 to 13 ms:

| A node that leads 130 chunks | When it fails, ms | When it returns | Needless elections on the others |
|---|---|---|---|
| Killed | 31 | 164 | 0 |
| Paused | 434 | 86 | 0 |
| Cut off | 398 | 90 | 0 |
