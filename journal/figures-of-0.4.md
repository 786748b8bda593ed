# The figures of 0.4

b2db2d22 (0.3.0) and 65eb9621 ran in turn, three times each, on an idle machine of 32 virtual cores (AMD EPYC). Both ran under the benchmark programs of 65eb9621.
Only the runs of 0.3.0 gave figures. [A shorter run](#3d771805-beside-030) then compared both modes with it.

```sh
parvol-bench --parvol BINARY --machines MODES --brief --rounds 1 --seconds 3 --age 2G --save FILE
parvol-databases bench --parvol BINARY --engine postgresql --clients 16 --disks each --machines MODES --rounds 3 --seconds 2
```

`MODES` was `metal` for 0.3.0, which has one mode, and `metal,vm` for 65eb9621. Each copy had a disk of its own, a loop device in memory.
The runs are shorter than the headline run, and aged with 2 GiB instead of 3.

## 0.3.0

Each cell has the three runs in order. Times are in µs. No round was repeated, and every check of the data passed.

| | local | floor | NBD | mount |
|---|---|---|---|---|
| commit, p50 | 111; 118; 113 | 282; 301; 291 | 410; 425; 398 | 481; 500; 468 |
| Its p99 | 233; 242; 224 | 510; 540; 508 | 687; 679; 659 | 903; 956; 823 |
| steady, log p50 | 175; 179; 174 | 371; 377; 386 | 493; 490; 520 | 860; 894; 869 |
| Its p99 | 639; 782; 657 | 1,547; 848; 822 | 1,356; 1,286; 1,495 | 3,915; 3,565; 3,293 |
| Its p99.9 | 1,180; 4,014; 3,343 | 3,957; 1,820; 2,514 | 3,971; 2,104; 2,473 | 6,779; 5,264; 6,036 |
| Its longest wait | 1,873; 7,748; 4,866 | 7,731; 3,052; 3,041 | 5,973; 2,810; 4,652 | 8,026; 8,260; 7,123 |
| % delivered | 100; 100; 100 | 100; 100; 99.9 | 100; 100; 100 | **87.4; 90.1; 94.3** |
| pages a second | 54,927; 54,658; 52,320 | 50,836; 50,500; 48,277 | 34,577; 34,013; 35,582 | 20,464; 19,410; 20,151 |
| CPU of three nodes for such a page | | | 203; 212; 204 | 385; 388; 396 |

| pgbench, each run's median of three turns | Local disk | Volume | Ratio |
|---|---|---|---|
| Transactions a second | 8,742; 9,580; 8,957 | 4,365; 4,559; 4,364 | 0.50; 0.48; 0.49 |
| Their p99 | 5,106; 4,698; 5,148 | 11,152; 10,893; 11,365 | 2.18; 2.32; 2.21 |
| Commit p99 | 2,544; 2,319; 2,466 | 4,438; 4,536; 4,825 | 1.74; 1.96; 1.96 |

Today's method is harder than that of [0.2](figures-of-0.2.md): the mount has TLS and 200 chunks, and the replicas believe that they are on separate machines. The two pages cannot be compared.

## 65eb9621

All three runs were cut off by time limits that were set too short: 170 s for the first command, and 270 s for both. The first was then in `pages`, its last workload, and it prints only at the end.
With one mode the commands took 123 to 152 s and about 60 s. Two modes have six targets instead of four, and two clusters under PostgreSQL instead of one, so allow 240 s and 130 s.
The overrun therefore says nothing about the speed of this commit.

One disk for all copies, MariaDB, and an independent rig with its own load generator were not run.

## 3d771805 beside 0.3.0

The two ran in turn, three times each, on an idle machine of the same kind, with a disk for each copy. Every run delivered at least 99.7% of its load.

```sh
parvol-bench steady --through nbd --machines metal,vm --brief --rounds 1 --seconds 3 --age 1G
```

| The log's p99, µs | Runs, in order | Median | To local |
|---|---|---|---|
| b2db2d22: local | 549; 576; 565 | 565 | |
| The floor | 988; 753; 769 | 769 | 1.36 |
| **The volume** | 1,581; 1,229; 1,616 | 1,581 | 2.80 |
| 3d771805: local | 578; 531; 632 | 578 | |
| The floor | 1,026; 807; 1,981 | 1,026 | 1.78 |
| **The volume, waived** | 1,782; 1,288; 1,461 | 1,461 | 2.53 |
| **The volume, safe** | 2,005; 1,658; 1,810 | 1,810 | 3.13 |

The waived mode lies within the range of 0.3.0. The safe mode was slower than the waived one in each run, by 223 to 370 µs.
