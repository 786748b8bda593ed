# Every run behind the figures of 0.2.0

359a8ac ("new") and d0e0d35 ("old") ran in turn on an idle machine: 32 virtual cores (AMD EPYC), Linux 6.18, one virtual disk under ext4.
[Performance](../docs/performance.md) and [Databases](../docs/databases.md#speed) have the commands and the goals. Times are in µs.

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
