# Every run behind the figures of 0.2.0

The manual quotes the runs of [4ab693c1](#the-runs-of-4ab693c1), and in memory those of [1225a59](#the-runs-of-1225a59). Before those,
359a8ac ("new") and d0e0d35 ("old") ran in turn on an idle machine: 32 virtual cores (AMD EPYC), Linux 6.18, one virtual disk under ext4.
[Performance](../docs/performance.md) and [Databases](../docs/databases.md#speed) have the goals and the commands, but these earlier runs had `--size 2G --age 3G` on the disk, and `--age 1G` and one writer in memory. Times are in µs.

## What went wrong

Three passes were planned within 21 minutes. Each was: old in memory, the databases, both versions on the disk, new in memory, TLS.

- I had guessed 110 s for the part on the disk, from a trial with 128 MiB. Both times it reached its limit of 160 s, and was killed 8 s after SIGTERM, leaving 10 and 14 GiB behind.
  Where the time went was not recorded. Each figure that it gave had been read back, but the comparison of the replicas, p99.9, the maximum, the share delivered and CPU time were lost.
- The first pass was cut off before new's `pages` had reported. That was its last run, so nothing points to a stall, and nothing excludes one.
- New's runs in memory came straight after that kill. It was not checked that the machine was idle again.
- The time ran out in the third pass, during MariaDB. So most figures have two runs. pgbench with one client and `steady` on files, which were to come last, did not run.

## The databases, new only

16 clients for 30 s, on new stores. The local disk always went first. Each cell has transactions a second / their p99 / the commit p99.

| | Pass | Local disk | Volume |
|---|---|---|---|
| PostgreSQL | 1 | 8,130 / 5,825 / 2,332 | 4,941 / 10,578 / 4,708 |
| | 2 | 7,779 / 6,096 / 2,548 | 4,833 / 11,204 / 4,943 |
| | 3 | 7,923 / 6,087 / 2,726 | 4,940 / 10,582 / 4,796 |
| MariaDB | 1 | 4,862 / 21,890 / 8,380 | 2,968 / 51,020 / 12,671 |
| | 2 | 4,786 / 21,890 / 7,859 | 2,849 / 54,830 / 13,034 |

## On the disk

Runs of 3 s on 2 GiB. Old went before new in the first pass, and after it in the second. Each cell has requests a second / p50 / p99.

| | Pass | local | floor | old | new |
|---|---|---|---|---|---|
| steady | 1 | 13,208 / 234 / 17,170 | 13,126 / 453 / 987 | 13,158 / 578 / 1,532 | 13,135 / 659 / 1,614 |
| | 2 | 13,022 / 196 / 643 | 13,141 / 457 / 889 | 13,157 / 545 / 1,647 | 12,999 / 610 / 1,466 |
| commit | 1 | 6,145 / 126 / 241 | 2,534 / 367 / 569 | 1,948 / 477 / 864 | 2,149 / 436 / 717 |
| | 2 | 7,559 / 97 / 189 | 3,094 / 305 / 444 | 1,918 / 485 / 815 | 2,213 / 428 / 659 |
| read | 1 | 13,197 / 43 / 89 | | 5,147 / 179 / 297 | 4,707 / 194 / 358 |
| | 2 | 12,579 / 50 / 90 | | 4,412 / 206 / 362 | 3,665 / 257 / 379 |
| pages | 1 | 43,749 / 1,303 / 2,769 | 44,091 / 1,384 / 2,376 | 25,066 / 2,474 / 4,358 | cut off |
| | 2 | 38,031 / 1,532 / 2,736 | 41,913 / 1,466 / 2,474 | 8,939 / 3,490 / 25,035 | 14,754 / 2,703 / 13,042 |

## In memory

Runs of 2 s on 512 MiB, in the order of the passes. "many" is `pages` with chunks of 64 MiB and 256 in flight. "plain" is the cluster that ran beside the one with TLS.

| Workload | Version | A second | % delivered | p50 | p99 | p99.9 | Maximum | CPU each: nodes + gateway |
|---|---|---|---|---|---|---|---|---|
| steady | old | 13,216 | 99.9 | 293 | 1,004 | 4,948 | 5,171 | 225+74 |
| steady | old | 13,263 | 99.9 | 268 | 971 | 4,112 | 4,753 | 223+74 |
| steady | old | 13,108 | 99.9 | 281 | 831 | 3,916 | 7,439 | 227+75 |
| steady | new | 13,098 | 100 | 276 | 766 | 2,703 | 3,837 | 432+76 |
| steady | new | 13,016 | 100 | 297 | 823 | 2,736 | 4,228 | 355+75 |
| steady | plain | 13,134 | 100 | 301 | 905 | 3,162 | 4,118 | 435+75 |
| steady | plain | 13,120 | 100 | 264 | 971 | 3,293 | 4,059 | 432+75 |
| steady | TLS | 13,138 | 99.9 | 371 | 954 | 4,227 | 8,754 | 439+75 |
| steady | TLS | 13,077 | 100 | 420 | 1,204 | 2,966 | 11,070 | 469+76 |
| deep-log | old | 4,217 | 100 | 322 | 4,014 | 6,259 | 7,833 | 662+223 |
| deep-log | old | 4,183 | 99.6 | 412 | 5,800 | 10,945 | 16,388 | 663+223 |
| deep-log | old | 4,164 | 90.6 | 528 | 9,765 | 17,170 | 17,777 | 623+220 |
| deep-log | new | 4,196 | 99.7 | 379 | 2,933 | 4,358 | 6,041 | 894+232 |
| deep-log | new | 4,224 | 100 | 375 | 3,162 | 4,293 | 5,071 | 751+229 |
| busy | old | 21,131 | 50.3 | 305 | 537 | 2,023 | 4,715 | 142+47 |
| busy | old | 16,889 | 39.1 | 362 | 733 | 2,507 | 6,118 | 176+59 |
| busy | old | 16,592 | 38.4 | 391 | 856 | 3,359 | 4,288 | 180+58 |
| busy | new | 40,736 | 75.9 | 627 | 1,237 | 3,293 | 3,889 | 188+68 |
| busy | new | 37,129 | 92.6 | 473 | 1,090 | 4,555 | 6,865 | 206+76 |
| pages | old | 29,857 | 100 | 2,007 | 4,047 | 7,635 | 9,811 | 99+33 |
| pages | old | 23,517 | 100 | 2,736 | 5,472 | 7,700 | 11,273 | 125+41 |
| pages | old | 23,644 | 100 | 2,605 | 4,227 | 6,455 | 10,262 | 125+42 |
| pages | new | 47,602 | 100 | 1,221 | 2,900 | 5,734 | 7,210 | 160+54 |
| pages | new | 47,055 | 100 | 1,270 | 3,129 | 6,193 | 7,850 | 157+55 |
| pages | plain | 48,061 | 100 | 1,221 | 3,326 | 6,193 | 8,682 | 158+59 |
| pages | plain | 43,736 | 100 | 1,352 | 3,326 | 7,635 | 8,264 | 169+64 |
| pages | TLS | 38,168 | 100 | 1,597 | 3,588 | 9,241 | 10,780 | 200+74 |
| pages | TLS | 33,206 | 100 | 1,843 | 3,654 | 10,027 | 13,078 | 230+85 |
| many | old | 38,918 | 100 | 2,966 | 18,743 | 24,510 | 29,485 | 77+25 |
| many | old | 30,060 | 100 | 5,931 | 36,962 | 53,215 | 62,246 | 100+32 |
| many | old | 30,405 | 100 | 5,407 | 30,015 | 63,177 | 66,328 | 98+31 |
| many | new | 47,793 | 100 | 4,948 | 13,042 | 17,170 | 21,712 | 254+98 |
| many | new | 39,100 | 100 | 6,390 | 12,386 | 17,433 | 20,457 | 361+122 |
| large-writes | old | 578 | 100 | 26,083 | 42,205 | 49,021 | 50,930 | 4910+1394 |
| large-writes | old | 643 | 100 | 23,724 | 40,632 | 45,351 | 46,933 | 4442+1363 |
| large-writes | old | 484 | 100 | 30,802 | 56,885 | 65,274 | 65,527 | 5711+1484 |
| large-writes | new | 1,090 | 100 | 14,483 | 30,540 | 41,157 | 42,715 | 6518+1415 |
| large-writes | new | 1,054 | 100 | 13,435 | 33,817 | 42,729 | 45,402 | 6533+1991 |
| large-reads | old | 887 | 100 | 17,170 | 26,608 | 27,394 | 27,498 | 1198+990 |
| large-reads | old | 826 | 100 | 18,219 | 30,802 | 32,375 | 32,483 | 1302+1068 |
| large-reads | old | 609 | 100 | 26,345 | 32,637 | 39,059 | 38,865 | 1771+781 |
| large-reads | new | 1,247 | 100 | 10,945 | 24,248 | 27,132 | 27,225 | 1302+1797 |
| large-reads | new | 1,251 | 100 | 10,420 | 38,011 | 40,632 | 40,505 | 1328+1484 |

## What is worse than before

None of these was profiled.

- On the disk, the median read takes 8% and 25% longer, and the median append under `steady` 14% and 12%.
- The nodes' CPU for a write is 1.9 and 1.6 times as much under `steady`, and 3.3 and 3.6 times over many chunks, for only a quarter more pages. [Workers](worker-threads.md) that poll are the suspect.
- The log waits longer under `busy`, of which twice as much is now carried.

## What the later rules cost

Checksums in acks, roll calls, snapshots and readers came after those runs. 9aaccd4 ("before") and 5bad5c8 ("after") ran in turn, three times, on an idle machine of the same kind, in memory:
`make bench ARGS="--dir /dev/shm --volume-only --size 1G --age 1G --rounds 1 --seconds 4 --ramp 1 WORKLOADS"`. The ranges overlap in every row, so no cost shows.
The chain of hashes of [bug 380](bugs/380-follower-joins-two-lives.md) is later still, and was not timed.

| | Before | After |
|---|---|---|
| commit, p50 | 179, 161, 220 | 183, 181, 169 |
| steady, log p99 | 766, 791, 930 | 709, 709, 807 |
| read, p50 | 151, 125, 144 | 146, 146, 140 |
| pages a second | 35,971, 46,209, 35,068 | 47,332, 42,115, 47,108 |
| many, a second | 39,082, 44,158, 38,565 | 45,830, 45,018, 38,166 |

## The runs of 1225a59

d0e0d35 ("old") and 1225a59 ("new") ran in turn, three times, on a machine of the same kind that ran nothing else. A pass was: old on the disk and in memory, then new's databases, disk and memory.
The new benchmark drove both. No node was left running after any turn.

**The machine's host was busy after the first pass.** The virtual cores waited for real ones for 0.15, 51 and 27 s in all during old's turns, and for 1.8, 467 and 39 s during new's, which last 2.5 times as long.
So only the first pass is quiet, and the second hit new hardest. No run was dropped or repeated.

Old's third run on the disk reached its limit of 80 s after it had reported its figures, so its replicas were not compared. Every other part ended well.
Not run: `commit`, `read`, `deep-log`, `steady` in memory, TLS, four cores, pgbench with one client, and `steady` on files.

The databases' cells have transactions a second / their p99 / the commit p99. The local disk always went first.

| | Pass | Local disk | Volume |
|---|---|---|---|
| PostgreSQL | 1 | 7,611 / 6,177 / 2,572 | 4,809 / 9,909 / 3,869 |
| | 2 | 3,372 / 19,440 / 9,502 | 2,450 / 32,514 / 15,696 |
| | 3 | 6,240 / 8,463 / 4,331 | 4,786 / 10,784 / 4,522 |
| MariaDB | 1 | 5,019 / 21,110 / 8,045 | 2,991 / 44,170 / 15,560 |
| | 2 | 3,990 / 26,200 / 9,216 | 2,171 / 58,920 / 20,705 |
| | 3 | 4,852 / 21,890 / 8,229 | 2,500 / 50,110 / 19,061 |

On the disk, each version had its own runs of local and floor.

| Workload | Target | Pass | A second | % delivered | p50 | p99 | p99.9 | Maximum | CPU each: nodes + gateway |
|---|---|---|---|---|---|---|---|---|---|
| steady | old's local | 1 | 13,047 | 99.9 | 183 | 545 | 1,204 | 1,498 |  |
| steady | old's floor | 1 | 13,111 | 100 | 424 | 4,227 | 5,407 | 8,875 |  |
| steady | old | 1 | 13,101 | 99.9 | 545 | 3,850 | 5,472 | 9,848 | 223+71 |
| steady | new's local | 1 | 13,063 | 99.9 | 191 | 627 | 11,469 | 31,091 |  |
| steady | new's floor | 1 | 13,037 | 99.9 | 444 | 897 | 1,384 | 2,348 |  |
| steady | new | 1 | 13,013 | 100 | 684 | 2,073 | 3,490 | 4,501 | 287+76 |
| steady | old's local | 2 | 13,012 | 100 | 276 | 1,729 | 5,538 | 7,963 |  |
| steady | old's floor | 2 | 8,276 | 28.7 | 2,146 | 18,219 | 105,382 | 104,858 |  |
| steady | old | 2 | 4,241 | 16.1 | 5,341 | 19,268 | 34,865 | 34,854 | 246+70 |
| steady | new's local | 2 | 13,021 | 99.6 | 309 | 2,343 | 5,997 | 9,159 |  |
| steady | new's floor | 2 | 12,500 | 49.2 | 1,090 | 11,731 | 18,481 | 28,021 |  |
| steady | new | 2 | 9,408 | 56.3 | 979 | 7,045 | 9,634 | 9,905 | 348+66 |
| steady | old's local | 3 | 12,972 |  | 293 | 1,090 |  |  |  |
| steady | old's floor | 3 | 12,971 |  | 569 | 5,603 |  |  |  |
| steady | old | 3 | 13,167 |  | 522 | 1,712 |  |  |  |
| steady | new's local | 3 | 13,186 | 99.9 | 309 | 4,686 | 10,027 | 18,240 |  |
| steady | new's floor | 3 | 13,167 | 100 | 510 | 1,434 | 3,129 | 7,901 |  |
| steady | new | 3 | 13,108 | 99.9 | 791 | 2,277 | 3,359 | 4,536 | 272+75 |
| pages | old's local | 1 | 55,656 | 100 | 995 | 1,729 | 2,998 | 16,118 |  |
| pages | old's floor | 1 | 42,249 | 100 | 1,417 | 3,621 | 6,521 | 14,464 |  |
| pages | old | 1 | 22,851 | 100 | 2,703 | 5,276 | 8,716 | 10,525 | 138+39 |
| pages | new's local | 1 | 47,845 | 100 | 1,270 | 2,605 | 3,228 | 4,444 |  |
| pages | new's floor | 1 | 47,137 | 100 | 1,319 | 2,040 | 2,736 | 8,813 |  |
| pages | new | 1 | 29,344 | 100 | 2,114 | 3,883 | 5,538 | 6,821 | 238+31 |
| pages | old's local | 2 | 13,681 | 100 | 3,949 | 13,959 | 20,316 | 22,044 |  |
| pages | old's floor | 2 | 8,188 | 100 | 5,603 | 31,326 | 48,497 | 56,471 |  |
| pages | old | 2 | 10,576 | 100 | 3,490 | 26,870 | 38,011 | 47,067 | 168+38 |
| pages | new's local | 2 | 31,809 | 100 | 1,483 | 8,356 | 14,352 | 18,916 |  |
| pages | new's floor | 2 | 9,865 | 100 | 4,555 | 27,656 | 69,730 | 69,523 |  |
| pages | new | 2 | 4,905 | 100 | 11,862 | 32,113 | 40,632 | 46,617 | 238+49 |
| pages | old's local | 3 | 61,443 |  | 954 | 2,212 |  |  |  |
| pages | old's floor | 3 | 34,074 |  | 1,810 | 3,293 |  |  |  |
| pages | old | 3 | 19,492 |  | 3,228 | 5,669 |  |  |  |
| pages | new's local | 3 | 47,343 | 100 | 1,253 | 2,572 | 4,227 | 6,215 |  |
| pages | new's floor | 3 | 42,815 | 100 | 1,450 | 2,408 | 3,817 | 9,854 |  |
| pages | new | 3 | 12,200 | 100 | 3,260 | 10,682 | 219,152 | 384,780 | 252+37 |

In memory, "many" is `pages` with chunks of 64 MiB, 256 in flight and three writers.

| Workload | Target | Pass | A second | % delivered | p50 | p99 | p99.9 | Maximum | CPU each: nodes + gateway |
|---|---|---|---|---|---|---|---|---|---|
| busy | old | 1 | 21,134 | 50.3 | 338 | 643 | 2,834 | 4,125 | 141+47 |
| busy | old | 2 | 17,050 | 39.6 | 403 | 1,204 | 3,752 | 5,328 | 174+57 |
| busy | old | 3 | 22,815 | 54.7 | 317 | 733 | 3,490 | 4,898 | 125+41 |
| busy | new | 1 | 41,172 | 99.9 | 428 | 938 | 1,810 | 2,947 | 189+66 |
| busy | new | 2 | 20,136 | 45.3 | 618 | 8,159 | 13,697 | 14,568 | 218+76 |
| busy | new | 3 | 40,911 | 87.6 | 553 | 971 | 2,572 | 3,008 | 195+70 |
| pages | old | 1 | 30,981 | 100 | 1,925 | 3,916 | 5,997 | 7,813 | 96+32 |
| pages | old | 2 | 30,004 | 100 | 1,876 | 4,358 | 7,242 | 9,242 | 98+31 |
| pages | old | 3 | 28,784 | 100 | 1,991 | 5,538 | 11,469 | 11,910 | 102+33 |
| pages | new | 1 | 47,352 | 100 | 1,253 | 3,129 | 5,538 | 7,745 | 169+59 |
| pages | new | 2 | 41,585 | 100 | 1,368 | 4,948 | 7,897 | 13,198 | 188+65 |
| pages | new | 3 | 57,016 | 100 | 1,057 | 2,671 | 6,455 | 10,736 | 149+49 |
| many | old | 1 | 34,131 | 100 | 7,045 | 20,054 | 33,817 | 38,613 | 88+29 |
| many | old | 2 | 28,280 | 100 | 8,978 | 18,219 | 25,035 | 27,941 | 106+34 |
| many | old | 3 | 29,119 | 100 | 8,028 | 19,005 | 30,015 | 34,616 | 102+33 |
| many | new | 1 | 77,625 | 100 | 3,097 | 7,111 | 18,743 | 24,582 | 133+38 |
| many | new | 2 | 47,260 | 100 | 4,948 | 12,780 | 16,908 | 25,014 | 166+57 |
| many | new | 3 | 48,122 | 100 | 4,948 | 11,469 | 14,877 | 18,881 | 176+49 |
| large-writes | old | 1 | 505 | 100 | 28,967 | 50,594 | 69,730 | 71,975 | 5447+1430 |
| large-writes | old | 2 | 351 | 100 | 39,059 | 94,896 | 107,479 | 107,079 | 6476+1860 |
| large-writes | old | 3 | 589 | 100 | 25,559 | 44,302 | 49,021 | 49,336 | 4706+1359 |
| large-writes | new | 1 | 1,273 | 100 | 11,600 | 20,578 | 36,962 | 40,970 | 6436+2140 |
| large-writes | new | 2 | 517 | 100 | 30,015 | 50,594 | 56,361 | 56,825 | 7905+2248 |
| large-writes | new | 3 | 1,222 | 100 | 11,862 | 21,889 | 37,487 | 41,900 | 6823+2185 |
| large-reads | old | 1 | 828 | 100 | 18,481 | 27,656 | 28,705 | 28,614 | 1328+1094 |
| large-reads | old | 2 | 455 | 100 | 31,588 | 71,827 | 77,070 | 76,647 | 1771+1510 |
| large-reads | old | 3 | 715 | 100 | 23,200 | 30,278 | 32,375 | 32,473 | 1458+1276 |
| large-reads | new | 1 | 2,233 | 100 | 5,472 | 15,663 | 16,908 | 16,850 | 1641+1146 |
| large-reads | new | 2 | 1,745 | 100 | 7,963 | 15,794 | 17,695 | 17,631 | 1875+1432 |
| large-reads | new | 3 | 2,065 | 100 | 6,455 | 13,828 | 15,139 | 15,190 | 1693+1380 |

These are worse, and none was profiled.

- **New's third `pages` on the disk had a write that waited 385 ms,** and made 12,200 a second, while local and floor just before it were well. That is about what an election after a pause costs. Whether the host or the nodes caused it is not known.
- In the quiet pass, `steady`'s p99 is 2,073 where 359a8ac had 1,466 and 1,614 beside a like floor, on another machine and a larger volume. Its median is 26% above old's.
- MariaDB's commit p99 is 15.6 ms in the quiet pass, where 359a8ac had 12.7 and 13.0. PostgreSQL's fell from 4.8 to 3.9. Neither rate moved.
- The nodes spend 1.7 times old's CPU on a page, on the disk and in memory.

## The runs of 4ab693c1

The host was quiet: the virtual cores waited for 4 s in all, in 745. Every run was checked, and none was dropped or repeated. Each cell has one value for each round.
Not run again: the rows in memory, TLS, four cores, and the other shapes of log.

| `steady` | p50 | p99 |
|---|---|---|
| local | 226, 210, 218, 259, 276 | 545, 676, 700, 913, 872 |
| floor | 449, 469, 473, 457, 469 | 930, 963, 1,004, 938, 922 |
| d0e0d35 | 627, 578, 514, 659, 659 | 1,630, 1,581, 1,516, 1,647, 1,597 |
| 73bd13a | 733, 569, 545, 676, 700 | 2,245, 1,860, 1,712, 1,860, 1,810 |
| 4ab693c1 | 594, 594, 481, 840, 635 | 1,516, 1,597, 1,417, **6,455 with 56% delivered**, 1,516 |

| On a mount | Local disk | Volume |
|---|---|---|
| pgbench, 16 clients, a second | 7,489, 7,969, 8,063 | 4,842, 5,185, 5,524 |
| Its commit p99 | 2,760, 2,379, 2,428 | 3,728, 3,320, 3,141 |
| sysbench, 16 clients, a second | 5,498, 5,691, 5,986 | 2,839, 3,123, 3,573 |
| Its commit p99 | 7,140, 7,613, 6,160 | 14,538, 12,420, 10,856 |
| pgbench, 1 client, a second | 746, 834, 824 | 821, 851, 889 |
| Its commit p99 | 1,011, 917, 855 | 1,798, 1,711, 1,699 |
| `steady` on files, p50 | 272, 208, 222 | 881, 618, 635 |
| Its p99 | 881, 717, 823 | 2,310, 2,023, 2,212 |

These are of a75068db, on another quiet machine, aged with 3 GiB. [pacing-bursts.md](pacing-bursts.md#removing-the-forecast-was-wrong) has its `steady` and `busy`.

| | local | floor | d0e0d35 | a75068db |
|---|---|---|---|---|
| commit, p50 | 122, 111, 99 | 301, 322, 334 | 371, 408, 391 | 412, 399, 391 |
| read, p50 | 37, 41, 53 | | 181, 189, 191 | 210, 194, 206 |
| pages a second | 49,053, 42,465, 56,571 | 48,621, 51,229, 42,785 | 25,377, 26,277, 27,365 | 26,029, 28,160, 27,448 |
| steady, p99 | 561, 676, 741, 1,188, 750 | 831, 872, 987, 2,638, 864 | 1,335, 1,483, 1,565, 1,696, 1,548 | |
