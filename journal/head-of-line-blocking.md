# Keeping a lost packet or a slow replica away from log appends

## The problem

Out-of-order acks promise that one slow follower or one lost packet does not hold up the writes
behind it. TCP and a disk's queue can each take that back. `make bench ARGS=--blocking` makes the
conditions for real, under `steady`, and checks every block after each run.

| Condition | How it is made |
|---|---|
| Loss | nftables drops TCP packets as they arrive, and counts them. Loopback in a namespace, MTU 1500, offloads off: a page is 12 packets and an append 3 |
| A slow disk | A FUSE file over the node's store holds each read and write for 10 ms, 256 at once |
| A paused follower | `SIGSTOP`, once the load runs |

**Until [the last section](#parallel-against-strict), the numbers are only good for choosing.** They are from tmpfs, so nothing was durable, on 32
cores under a load of 38 to 91. The nodes and the gateway each had a core and real-time priority;
without that, a healthy cluster's p99 ran from 1.7 to 17 ms. Each figure is one run of 5 or 6 s.

## Connections

With one follower slow, every append depends on four transfers, and at 1% loss about one append in
thirteen loses a packet on one of them. Commit 4829ee2 has each option behind a switch.

1. **One connection** between each two processes.
2. **One for each kind of traffic.** The gateway [repeats a late append](lost-packets-at-the-gateway.md)
   on a spare, and nodes leave loss to TCP.
3. **That, with detours between nodes.** A leader that is sent a command twice sends its entry again
   to the followers that have not acked it, on a spare connection. A follower that is sent an entry
   that it has already synced moves its acks to a spare. So the gateway is the timer for every hop,
   and a node on a healthy network does nothing new.
4. **That, with pages striped** over two connections.
5. **Option 3 with better timing.** The gateway waited four times the *mean* latency, which every loss
   raised, and doubled that for each copy. Now it follows the median, and copies at 1, 2 and 4 waits.

| Log p99 in ms, two runs | Healthy | 1% loss, slow follower | Writes/s then, of 13,000 |
|---|---|---|---|
| 1. one connection | 3.6, 5.1 | 6.4, 9.4 | 13,174, 12,307 |
| 2. one for each kind | 0.5, 3.8 | 11.3, 23.7 | 13,057, 12,738 |
| 3. with detours | 0.7, 1.7 | 7.9, 8.8 | 9,143, 9,822 |
| 4. with striped pages | 1.3, 2.6 | 9.2, 11.1 | 13,016, 10,197 |
| **5. with better timing** | 2.0, 1.3 | 5.7, 4.6 | 10,495, 13,075 |

We keep 5. The runs that fell short of the rate are not fully explained: one without any loss
delivered only 8,116, so the busy machine is the likely cause, as the leader's thread also does its
followers' receiving on loopback. A detour ends after 100 ms, since no ping watches a spare.

**A wrong guess.** We expected one connection to be far the worst under loss. It beat option 2: pages
follow every append, so TCP sees a loss at once, while an append alone on its connection waits for a
timer. Separate connections *cause* the 20 ms stalls that the detours then cure. What they buy is the
healthy case, where an append does not queue behind pages.

## A slow disk needs a deeper queue

A store had at most four batches of pages in flight, each of 256 KiB. At 10 ms that is 100 MB/s, half
of `steady`. A slow follower fell behind for good, and a slow leader held the volume to **5,825**
writes a second although both followers were fast. Once a disk takes over 4 ms it may now have 14 full
batches, and the same run gives **12,899**. A fast disk keeps the short queue, which log appends need.
The witness can name 20 batches in flight, so small writes went from 12 to 6.

## The window and the look-behind

Neither needed a change. An append's look-behind covers every entry that the leader has not applied,
and it overlaps no page, so a lost page is never beyond its horizon. The window is 1,024 entries: a page
would have to stay lost for 80 ms while everything else flowed.

## What the benchmark itself got wrong

- The first slow disk answered `fsync`. FUSE locks a file for that, the node's event loop waited for
  the lock in its next write, and a slow leader seemed to manage 1,400 writes a second. No disk does
  that. The relay now syncs each write and has no `fsync`.
- The healthy run came first, while the stores were still growing, which would have flattered every
  ratio to it. The clusters are now warmed up.

## Parallel against strict

The first attempt did not count: with small packets the cluster carried 5,500 to 9,500 of `steady`'s 13,000 writes a second, so it measured an overload.
A repeat on a busy machine gave 6,200 to 7,200. Three things changed.

- **The load is [the benchmark's own](measuring-trouble.md), and packets are small only during a run.** The same nodes then carried all of `steady` on tmpfs, and 35,000 pages a second flat out,
  at 40 packets a page. Which of the two made the difference was not found out. Connections are now opened at the large MTU, which may leave TCP with larger windows.
- **The pages' rate is proportional to the depth.** One page in flight cannot carry 12,000 a second. A fixed 150 for each in flight was still too many at 1% loss, where a lone page's p99 is 70 to 100 ms.
  So a depth here mostly stands for a rate, and is truly reached only in the runs flat out.
- **The rates are 500 and 4,000 for all.** At 500 and 6,000, on a busy machine's disk, `strict` delivered 73% with 1% loss and a slow follower.

Three runs on an idle machine of 32 virtual cores, on its disk, each on two new clusters of 5e49b70. [The manual](../docs/performance.md#head-of-line-blocking) has the command and the medians.
Waits are in µs, and each figure is followed by that of `strict`. `make bench ARGS="--draw FILE"` draws the plot from a copy of this page.

```text
condition depth p50 strict p99 strict p99.9 strict pages/s strict delivered%
healthy 1 511 568 834 850 1313 1363 1781 1943 100
healthy 8 534 553 847 983 1226 3624 8493 8119 100
healthy 32 537 542 1007 1058 1520 1208 14862 19152 100
healthy 64 566 666 897 1389 1053 1565 19042 25326 99.9
loss 1 510 524 824 812 2905 2780 901 1286 100
loss 8 558 545 983 946 2899 3071 7360 8456 99.9
loss 32 565 625 1145 1597 2871 3550 13169 17782 99.9
loss 64 614 746 1125 2189 3336 4599 19279 22870 99.9
slow-follower 1 563 568 859 886 1089 1156 1441 1369 100
slow-follower 8 553 611 965 1028 1178 1181 5840 5424 100
slow-follower 32 536 512 819 1155 922 1709 10031 10956 99.9
slow-follower 64 621 850 1312 1892 1985 2489 12773 14427 99.9
loss-and-slow-follower 1 668 640 6289 11033 10443 23206 200 145 98.4
loss-and-slow-follower 8 623 673 5148 9012 10846 22883 5383 5387 99.8
loss-and-slow-follower 32 770 688 6592 6897 11764 18778 9812 8521 100
loss-and-slow-follower 64 709 1004 6319 8459 13074 22515 12078 12973 99

healthy 1 520 511 740 817 1315 1910 1541 1550 100
healthy 8 531 548 889 898 1069 1560 7681 7631 99.9
healthy 32 581 573 1128 1248 1482 1982 20294 14039 100
healthy 64 630 745 1045 1532 1279 1857 28036 19394 99.9
loss 1 564 592 927 899 3002 2736 884 686 100
loss 8 530 603 861 1187 3178 2572 8004 7510 100
loss 32 616 551 1449 1456 3467 2935 15856 12219 100
loss 64 611 726 1305 1759 2702 3379 25792 17237 99.9
slow-follower 1 632 541 948 846 1396 1072 1665 1604 100
slow-follower 8 659 509 1077 802 1704 1009 7555 6213 100
slow-follower 32 576 561 950 1669 1195 2270 15181 12915 100
slow-follower 64 585 667 920 1630 1175 2070 18236 14859 100
loss-and-slow-follower 1 589 537 4945 10956 10622 19560 181 164 99.8
loss-and-slow-follower 8 584 514 5855 14941 10782 23611 6110 4723 99.2
loss-and-slow-follower 32 769 608 5882 6210 12233 15227 13014 7273 100
loss-and-slow-follower 64 548 775! 4671 11767! 8623 26830! 18642 10875 97.1

healthy 1 549 592 839 886 1732 1774 1690 1933 100
healthy 8 544 612 870 1114 1157 2513 8471 8210 100
healthy 32 544 583 1021 1194 1706 1455 14480 19588 100
healthy 64 608 628 948 1364 1131 1733 19216 26417 100
loss 1 555 590 888 907 2712 2871 883 1061 100
loss 8 521 532 1016 954 2844 2855 7361 7978 100
loss 32 549 543 1047 2379 2673 4497 13559 16840 100
loss 64 573 685 1268 1672 3306 3312 18846 23027 99.9
slow-follower 1 500 523 787 807 1041 1186 1635 1646 100
slow-follower 8 500 508 777 833 1294 1226 6326 7340 100
slow-follower 32 546 514 1265 1094 1641 1579 11468 12106 100
slow-follower 64 596 790 1681 1861 2226 2563 13999 13414 99.9
loss-and-slow-follower 1 597! 620 4970! 10733 10859! 22259 168 184 97.7
loss-and-slow-follower 8 639 618 5315 10095 11268 16380 4351 4808 99.7
loss-and-slow-follower 32 794 878 6180 8002 11132 16761 8019 11079 100
loss-and-slow-follower 64 784 986 5474 8225 11814 18028 11497 14549 98.8
```

A run has only 2,000 appends, so its p99 rests on 20 of them and its p99.9 on two.

**A wrong guess.** We expected a slow follower, or lost packets, to be where `strict` falls behind. Alone, neither is: the ratio at a depth of 64 is 1.47 healthy, 1.42 with a slow follower and 1.39 with 0.1% loss.
A majority of two hides one bad follower under either ordering. The gain is there on a healthy cluster, presumably because an append does not wait for the pages before it to reach the disk.
Only when the spare follower is gone does a lost page hold up the log, and then `strict` was slower in all twelve pairs, by 1.05 to 2.55 times.

**Another.** The PolarFS paper's throughput gain at depth does not appear. The faster cluster was `strict` in the first and third run and `parallel` in the second, by about the same third, and it stayed the faster nearly throughout.
So two clusters differ by more than the orderings do, for a reason that was not found. The benchmark now starts new ones for each round. The log's gain at a depth of 64 held whichever was the faster.
