# The figures of 0.4

The release's figures are [those of dc2ff9a1](#dc2ff9a1-beside-030). The sections before them are of earlier commits.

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

## a30a5ea7 beside 0.3.0

The same kind of machine, three runs each in turn, both under a30a5ea7's benchmark. Every block was read back. Cells have the runs in order, in µs, and ! marks one that delivered under 98%.

```sh
parvol-bench steady --parvol BINARY --machines metal,vm --brief --rounds 1 --seconds 3 --size 512M --age 1536M
```

| | p50 | p99 | To local | p99.9 | Longest | % delivered | CPU for a request: nodes + gateway |
|---|---|---|---|---|---|---|---|
| b2db2d22: local | 160; 163; 151 | 516; 540; 526 |  | 666; 2895; 3986 | 924; 6408; 6843 | 100; 100; 100 |  |
| The floor | 357; 369; 352 | 1028; 815; 783 | 1.99; 1.51; 1.49 | 3863; 2245; 3056 | 8390; 4203; 4384 | 100; 100; 99.9 |  |
| NBD | 465; 477; 453 | 1205; 1211; 1240 | 2.34; 2.24; 2.36 | 2403; 2194; 1832 | 6281; 3014; 2926 | 100; 100; 100 | 322 + 72; 270 + 70; 304 + 72 |
| A mount | 857; 996; 837 | 3179; 3618; 3500 | 6.16; 6.70; 6.65 | 5961; 6401; 5124 | 6320; 8000; 6549 | 99.2; 84.7!; 95.2! | 412 + 174; 419 + 189; 409 + 188 |
| a30a5ea7: local | 162; 169; 161 | 528; 728; 544 |  | 1250; 3459; 1253 | 5151; 4203; 3241 | 100; 100; 100 |  |
| The floor | 353; 358; 376 | 820; 776; 757 | 1.55; 1.07; 1.39 | 2841; 2338; 1997 | 5616; 5113; 3548 | 100; 100; 100 |  |
| NBD, waived | 439; 416; 437 | 1094; 989; 1064 | 2.07; 1.36; 1.96 | 4026; 1369; 1413 | 8319; 4530; 2143 | 100; 100; 100 | 370 + 161; 379 + 169; 380 + 151 |
| NBD, safe | 573; 587; 583 | 1296; 1494; 1502 | 2.45; 2.05; 2.76 | 1688; 2134; 2274 | 3713; 5741; 4604 | 100; 100; 100 | 383 + 179; 409 + 184; 381 + 179 |
| A mount, waived | 700; 717; 736 | 2263; 2310; 2460 | 4.29; 3.17; 4.52 | 3642; 3823; 4661 | 8078; 4510; 4968 | 100; 100; 99.5 | 424 + 225; 435 + 231; 429 + 224 |
| A mount, safe | 1251; 1037; 1198 | 3308; 2770; 3658 | 6.27; 3.81; 6.73 | 3977; 4241; 4334 | 4562; 4769; 4932 | 75.5!; 89!; 74.3! | 473 + 259; 452 + 249; 454 + 252 |

In the waived mode the p99 fell by 12% over NBD and by a third through a mount, with the ranges apart. The one ratio of 1.36 comes from a slow local run.
**The safe mode is slower than 0.3.0:** by 23% over NBD, and its mount delivers less. The earlier start of workers has doubled the gateway's processor time over NBD. The profile-guided build was not used.

```sh
parvol-databases bench --parvol BINARY --engine postgresql --clients 16 --disks each --machines metal,vm --rounds 3 --seconds 2
```

| pgbench on a mount | b2db2d22 | a30a5ea7, waived | Safe |
|---|---|---|---|
| Transactions a second: local | 7,970; 8,802; 8,794 | 8,763; 8,533; 9,123 | 8,754; 9,018; 9,076 |
| The volume | 4,128; 4,624; 4,152 | 4,534; 4,205; 4,840 | 4,240; 4,160; 4,261 |
| Commit p99: local | 2,698; 2,574; 2,801 | 2,303; 2,769; 2,553 | 2,479; 2,565; 2,784 |
| The volume | 5,515; 4,444; 5,234 | 4,666; 4,878; 4,423 | 4,843; 5,593; 5,213 |

Both modes' medians lie within the range of 0.3.0, so nothing was gained or lost there.

## e1912917 beside 0.3.0

The same kind of machine and the same two commands, three runs each in turn, under e1912917's benchmarks. Every check of the data passed.

| steady | p50 | p99 | To local | p99.9 | Longest | % delivered | CPU: nodes + gateway |
|---|---|---|---|---|---|---|---|
| b2db2d22: local | 165; 166; 168 | 579; 552; 665 | | 752; 962; 2158 | 844; 4453; 5168 | 100 | |
| The floor | 364; 376; 373 | 950; 797; 832 | 1.64; 1.44; 1.25 | 4944; 1327; 1329 | 50822; 2315; 2665 | 100 | |
| NBD | 446; 458; 465 | 1126; 1276; 1251 | 1.94; 2.31; 1.88 | 1785; 1706; 2364 | 2278; 1978; 4386 | 100 | 300 + 71; 306 + 71; 314 + 71 |
| A mount | 805; 798; 915 | 3135; 2823; 4030 | 5.41; 5.11; 6.06 | 4798; 4047; 6657 | 6390; 4773; 9015 | 97.7!; 100; 87! | 416 + 189; 410 + 181; 420 + 156 |
| e1912917: local | 165; 159; 150 | 721; 509; 562 | | 3690; 812; 1077 | 7383; 1115; 3549 | 100 | |
| The floor | 372; 345; 366 | 991; 736; 780 | 1.37; 1.44; 1.39 | 3011; 1193; 1217 | 4335; 6654; 2817 | 100 | |
| NBD, waived | 472; 421; 441 | 1268; 1070; 1147 | 1.76; 2.10; 2.04 | 2166; 1658; 1546 | 8262; 1923; 2433 | 100 | 314 + 71; 313 + 72; 309 + 72 |
| NBD, safe | 585; 489; 500 | 1573; 1326; 1452 | 2.18; 2.60; 2.58 | 2680; 1955; 2284 | 3959; 4391; 2807 | 100 | 347 + 71; 336 + 71; 352 + 71 |
| A mount, waived | 715; 605; 663 | 1956; 1616; 1825 | 2.71; 3.17; 3.25 | 2832; 2064; 2517 | 3620; 3797; 2770 | 100 | 434 + 110; 415 + 107; 419 + 109 |
| A mount, safe | 960; 710; 775 | 2044; 1842; 1787 | 2.83; 3.62; 3.18 | 2704; 2477; 2429 | 4516; 2768; 2806 | 95.2!; 100; 100 | 459 + 111; 419 + 107; 436 + 109 |

A mount's p99 is over a third below that of 0.3.0's one run that counts, in both modes. Over NBD the waived mode lies within the range of 0.3.0, and **the safe mode is 16% slower**.

| pgbench on a mount | b2db2d22 | e1912917, waived | Safe |
|---|---|---|---|
| Transactions a second: local | 9,068; 9,042; 9,296 | 8,816; 9,438; 9,239 | 8,550; 8,854; 9,102 |
| The volume | 4,663; 4,359; 4,968 | 4,422; 4,749; 5,089 | 4,475; 4,419; 4,788 |
| Commit p99: local | 2,608; 2,623; 2,250 | 2,535; 2,316; 2,408 | 2,385; 2,615; 2,366 |
| The volume | 4,365; 4,762; 4,138 | 5,538; 4,728; 4,488 | 5,119; 4,677; 4,420 |

Both modes' medians lie within the range of 0.3.0.

A second machine ran 100 volumes (`--volumes --dir /dev/shm --machines metal --rounds 1 --age 2G`), and then `pages busy` with the options of `steady`.
The first two runs of 0.3.0 reached a time limit after `busy`, so their data was not fully checked, and they gave no share delivered or CPU time.

| | b2db2d22 | e1912917, waived | Safe |
|---|---|---|---|
| 100 volumes flat out, writes a second | 18,223; 13,931; 17,600 | 29,703; 22,458; 23,237 | |
| At 100 a second each, p99 | 3,300; 4,649; 2,988 | 2,361; 2,859; 3,580 | |
| At 200, writes a second | 17,976!; 16,134!; 18,823! | 20,021; 15,914!; 19,926 | |
| Their p99 | 575,529; 748,717; 546,873 | 6,183; 710,849; 11,046 | |
| pages a second: local | 57,054; 54,733; 54,170 | 63,354; 56,173; 56,700 | |
| The floor | 47,962; 48,257; 49,291 | 54,517; 51,294; 50,657 | |
| NBD | 31,702; 33,535; 32,237 | 37,907; 36,463; 35,269 | 32,473; 31,663; 30,781 |
| A mount | 20,812; 19,873; 19,105 | 23,076; 22,688; 21,149 | 18,761; 19,610; 19,133 |
| The nodes' CPU for a page: NBD | 216 | 191; 206; 211 | 229; 229; 241 |
| A mount | 402 | 371; 380; 399 | 419; 408; 425 |
| busy, requests a second: NBD | 27,598!; 24,458!; 25,350! | 23,721!; 23,330!; 25,084! | 21,057!; 20,826!; 20,857! |
| A mount | 18,033!; 16,109!; 17,040! | 17,270!; 17,252!; 17,899! | 15,245!; 14,998!; 15,710! |
| busy, the log's p99: NBD | 2,125; 1,410; 2,217 | 1,341; 1,352; 1,271 | 1,697; 1,733; 1,859 |
| A mount | 3,958; 4,401; 3,953 | 1,770; 1,816; 1,735 | 2,087; 1,966; 2,076 |

The waived mode takes 13 to 14% more pages, but the local file and the floor were also 4 to 6% faster beside it. No volume carries `busy`, and over NBD e1912917 delivers less of it than 0.3.0.

## dc2ff9a1 beside 0.3.0

This is 0.4.0 after the removal of [pledges](pledges.md). The same kind of machine ran the two in turn, three times each, under dc2ff9a1's benchmarks and with a disk for each copy.
Every check of the data passed, and no round was repeated. Cells have the runs in order, in µs, and ! marks one that delivered under 98%. Neither build was profile-guided.

```sh
parvol-bench steady commit pages busy --parvol BINARY --machines MODES --brief --rounds 1 --seconds 3 --size 512M --age 1536M
parvol-databases bench --parvol BINARY --engine postgresql --clients 16 --disks each --machines MODES --rounds 3 --seconds 2
```

The first took 126 to 135 s with one mode and 191 to 200 s with two. The second took 60 to 69 s.

| steady | p50 | p99 | To local | p99.9 | Longest | % delivered | CPU: nodes + gateway |
|---|---|---|---|---|---|---|---|
| b2db2d22: local | 147; 154; 179 | 481; 516; 644 | | 1157; 1053; 1258 | 6183; 3276; 4039 | 100 | |
| The floor | 333; 360; 393 | 1052; 760; 929 | 2.19; 1.47; 1.44 | 4153; 1026; 3633 | 6014; 2225; 7996 | 100 | |
| NBD | 450; 483; 531 | 1308; 1468; 1348 | 2.72; 2.84; 2.09 | 4055; 2559; 1862 | 4803; 3508; 4521 | 100 | 315 + 70; 305 + 69; 328 + 72 |
| A mount | 721; 973; 889 | 3458; 3656; 3539 | 7.19; 7.09; 5.50 | 4949; 5316; 5576 | 8458; 6402; 6642 | 100; 84.1!; 91.3! | 396 + 149; 416 + 191; 432 + 191 |
| dc2ff9a1: local | 182; 164; 176 | 651; 524; 666 | | 904; 719; 1229 | 2982; 756; 5141 | 100 | |
| The floor | 362; 376; 387 | 835; 793; 818 | 1.28; 1.51; 1.23 | 7163; 1059; 1240 | 8283; 2745; 2672 | 100; 100; 99.9 | |
| NBD, waived | 481; 487; 461 | 1230; 1241; 1321 | 1.89; 2.37; 1.98 | 2156; 1852; 2143 | 4805; 2204; 4561 | 100 | 304 + 71; 329 + 72; 325 + 71 |
| NBD, safe | 627; 630; 643 | 1589; 1578; 1639 | 2.44; 3.01; 2.46 | 2387; 2192; 2370 | 2475; 6280; 2584 | 100 | 352 + 72; 349 + 71; 342 + 72 |
| A mount, waived | 700; 736; 672 | 1785; 1998; 1754 | 2.74; 3.81; 2.63 | 2424; 2964; 2657 | 5079; 4208; 3140 | 100 | 442 + 111; 433 + 110; 436 + 111 |
| A mount, safe | 1240; 1143; 1262 | 2507; 2366; 2493 | 3.85; 4.52; 3.74 | 3489; 3970; 3313 | 4591; 4561; 4292 | 78.6!; 84.5!; 77.9! | 498 + 121; 488 + 122; 498 + 125 |

In the waived mode a mount's p99 is about half that of 0.3.0's one run that counts. Over NBD it is 8% lower, and the ranges overlap.
**The safe mode is 18% slower than 0.3.0 over NBD, and its mount delivers less.** An append there takes over a millisecond, so a log with one in flight cannot make 1,000 a second.
The local file's p99 was 516 beside 0.3.0 and 651 beside dc2ff9a1, by the medians. That flatters the newer ratios, so compare the waits themselves.

| commit | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| b2db2d22: local | 110; 110; 113 | 217; 217; 217 | 422; 422; 371 | 9335; 5431; 3277 |
| The floor | 264; 272; 287 | 449; 454; 481 | 684; 807; 693 | 4233; 7604; 5662 |
| NBD | 391; 392; 401 | 624; 615; 635 | 959; 928; 793 | 8470; 5569; 5992 |
| A mount | 459; 451; 484 | 873; 826; 835 | 1122; 1080; 1788 | 3282; 4788; 11895 |
| dc2ff9a1: local | 109; 111; 112 | 237; 233; 240 | 567; 468; 454 | 7727; 4296; 4768 |
| The floor | 277; 277; 290 | 498; 519; 532 | 665; 751; 756 | 5130; 8456; 6266 |
| NBD, waived | 380; 384; 398 | 640; 664; 684 | 896; 1595; 922 | 4791; 5240; 8407 |
| NBD, safe | 458; 453; 458 | 743; 711; 729 | 1031; 897; 916 | 4678; 6760; 4902 |
| A mount, waived | 429; 422; 447 | 794; 811; 925 | 1045; 1141; 1372 | 6378; 4709; 4300 |
| A mount, safe | 512; 506; 518 | 1041; 924; 962 | 1431; 1227; 1483 | 6086; 7007; 5065 |

| | Pages a second | CPU for a page: nodes + gateway | busy: % delivered | Its log's p99 |
|---|---|---|---|---|
| b2db2d22: local | 46,525; 51,555; 51,385 | | 100 | 1569; 1245; 1372 |
| The floor | 45,079; 51,197; 49,215 | | 99.8; 100; 100 | 1483; 891; 878 |
| NBD | 30,584; 33,552; 34,626 | 232 + 48; 197 + 56; 211 + 61 | 57.9!; 63.2!; 64.9! | 1817; 1842; 1471 |
| A mount | 19,289; 20,892; 19,768 | 402 + 162; 385 + 146; 397 + 153 | 36.8!; 41.8!; 38.1! | 4302; 3575; 3895 |
| dc2ff9a1: local | 53,972; 51,353; 55,072 | | 100 | 1385; 1261; 1391 |
| The floor | 50,818; 48,289; 54,143 | | 100 | 895; 892; 849 |
| NBD, waived | 34,336; 34,714; 38,984 | 215 + 63; 211 + 68; 197 + 61 | 61.8!; 60.3!; 63.4! | 1208; 1310; 1203 |
| NBD, safe | 30,876; 30,414; 29,436 | 246 + 57; 246 + 78; 253 + 60 | 57.1!; 54.8!; 56.2! | 1431; 1665; 1563 |
| A mount, waived | 21,531; 22,022; 23,562 | 403 + 87; 393 + 84; 374 + 79 | 46.7!; 44.7!; 45.4! | 1525; 1898; 1671 |
| A mount, safe | 17,425; 17,012; 18,593 | 464 + 105; 466 + 106; 438 + 98 | 36.5!; 34.9!; 37.7! | 2476; 2516; 2364 |

In the waived mode a mount takes 11% more pages than 0.3.0, and NBD 3% more, with the local file 5% faster beside them. The safe mode takes 12% and 9% fewer.

| pgbench on a mount | b2db2d22 | dc2ff9a1, waived | Safe |
|---|---|---|---|
| Transactions a second: local | 8,125; 8,543; 8,824 | 9,304; 8,738; 8,841 | 8,922; 8,562; 9,504 |
| The volume | 4,135; 4,366; 4,752 | 4,671; 4,754; 4,738 | 4,300; 4,049; 4,622 |
| To local | 0.51; 0.51; 0.54 | 0.50; 0.54; 0.54 | 0.48; 0.47; 0.49 |
| Their p99: local | 5,567; 5,226; 5,065 | 4,898; 5,177; 5,070 | 4,970; 5,364; 4,809 |
| The volume | 12,393; 11,293; 10,588 | 10,781; 11,042; 10,238 | 11,494; 13,115; 11,119 |
| Commit p99: local | 2,658; 2,618; 2,297 | 2,535; 2,629; 2,388 | 2,332; 2,538; 2,412 |
| The volume | 5,042; 4,941; 4,572 | 4,660; 4,791; 4,397 | 5,051; 5,697; 4,663 |

Both modes' median rates lie within the range of 0.3.0. The safe mode's ratio was lower in every run.

## dc2ff9a1 beside Ceph and the first version

A second machine of the same kind ran this and the following sections, three times in turn. Every check of the data passed, and no round was repeated. Cells are as above.
Here [the first version](baseline.md), 3ec0424, the waived mode of dc2ff9a1 and Debian's Ceph RBD took random turns within each run, with a disk for each copy.

```sh
parvol-bench commit steady pages read --through nbd --machines metal --parvol FIRST --parvol BINARY --ceph --brief --rounds 1 --seconds 2 --size 512M --age 1G
```

| | local | floor | 3ec0424 | dc2ff9a1 | Ceph |
|---|---|---|---|---|---|
| commit, p50 | 111; 121; 112 | 288; 288; 286 | 339; 352; 336 | 390; 408; 376 | 1965; 2387; 2112 |
| Its p99 | 223; 224; 209 | 492; 485; 469 | 1332; 1428; 1487 | 608; 648; 575 | 2821; 3227; 2810 |
| steady, p50 | 171; 163; 151 | 416; 361; 351 | 654; 544; 524 | 490; 441; 427 | 6173; 6168; 5600 |
| Its p99 | 508; 517; 494 | 2789; 798; 730 | 2738; 2251; 2059 | 1397; 1077; 1080 | 10247; 9605; 10037 |
| Its p99.9 | 729; 881; 1336 | 4912; 2979; 1078 | 4985; 4171; 4590 | 2053; 1451; 1463 | 14903; 12488; 22181 |
| Its longest wait | 891; 2135; 1935 | 6361; 3973; 2665 | 8065; 4697; 5093 | 3008; 2185; 1669 | 14903; 12488; 22181 |
| % delivered | 100 | 100 | 100 | 100 | 15.8!; 15.9!; 16.8! |
| Pages a second | 44,326; 55,178; 57,334 | 45,021; 50,253; 55,871 | 26,401; 29,293; 34,086 | 28,104; 33,739; 35,867 | 6,292; 8,088; 8,730 |
| The nodes' CPU for a page | | | 113; 103; 88 | 237; 223; 208 | 1813; 1545; 1498 |
| read, p50 | 29; 28; 27 | | 179; 183; 164 | 213; 200; 192 | 525; 527; 474 |
| Its p99 | 126; 124; 120 | | 804; 771; 750 | 328; 353; 327 | 840; 837; 743 |

Since the first version the p99 of every wait here has about halved. **A lone read is 9 to 19% slower at the median, a lone append 12 to 16%, and a page takes the nodes twice the processor time.**

## dc2ff9a1 on one disk

All copies and the local file are on the machine's virtual disk. Every run delivered 100%.

```sh
parvol-bench steady --disks one --through nbd --brief --rounds 1 --seconds 3 --size 256M --age 768M
```

| steady | p50 | p99 | To local | p99.9 | Longest |
|---|---|---|---|---|---|
| local | 278; 263; 263 | 885; 834; 827 | | 1967; 1226; 1846 | 2914; 1910; 2456 |
| The floor | 462; 431; 439 | 959; 966; 964 | 1.08; 1.16; 1.17 | 1381; 1491; 1764 | 2400; 2913; 2079 |
| NBD, waived | 606; 614; 587 | 1554; 1573; 1453 | 1.76; 1.89; 1.76 | 2786; 2328; 2209 | 5637; 4290; 3283 |
| NBD, safe | 800; 733; 762 | 1760; 1969; 1715 | 1.99; 2.36; 2.07 | 2806; 2907; 3085 | 3516; 5458; 3759 |

## dc2ff9a1 with encryption

```sh
parvol-bench steady pages --encrypted --volume-only --through WAY --machines MODE --brief --rounds 1 --seconds 11 --turn 1 --size 512M --age 1G
```

| | A mount, waived | NBD, safe |
|---|---|---|
| steady, p50: plain | 606; 677; 815 | 560; 570; 823 |
| Encrypted | 625; 686; 853 | 571; 580; 877 |
| p99: plain | 1567; 1701; 2118 | 1291; 1377; 1971 |
| Encrypted | 1548; 1711; 2162 | 1392; 1369; 1965 |
| Ratio | 0.99; 1.01; 1.02 | 1.08; 0.99; 1.00 |
| p99.9: plain | 2321; 2375; 3075 | 2171; 2232; 3179 |
| Encrypted | 2232; 2463; 3634 | 1983; 2334; 2684 |
| Pages a second: plain | 20,883; 20,859; 18,635 | 26,848; 30,061; 24,476 |
| Encrypted | 20,075; 20,779; 17,905 | 27,754; 27,649; 24,299 |
| Ratio | 0.96; 1.00; 0.96 | 1.03; 0.92; 0.99 |

Every run delivered at least 99.8%. The machine's host was busy during the third. A mount's ratios lie within 4% of each other, but NBD's spread over 8% and 11%, which is too wide to judge a limit of 5%.
A mount in the safe mode was left out, because it does not carry `steady`. These turns are twice as long as the headline's, so compare only within the table.

## dc2ff9a1 with 100 volumes

`parvol-bench --volumes --dir /dev/shm --machines metal --rounds 1 --age 2G` ran only twice, for lack of time. The second followed the third run with encryption, on the busy host.

| | Writes a second | p50 | p99 |
|---|---|---|---|
| 100 a second each | 9,952; 10,036 | 1,386; 1,413 | 3,100; 3,738 |
| 200 a second each | 20,013; 19,865 | 3,483; 7,056 | 6,768; 15,222 |
| Flat out | 25,743; 21,175 | 7,614; 9,245 | 12,553; 16,126 |

There was no time for sysbench, `--trouble`, `--blocking`, `--snapshots`, a mount on one disk, or 0.3.0 on one disk and beside Ceph.
