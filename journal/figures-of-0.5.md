# The figures of 0.5

8b827557 (0.4.0) and this version ran in turn on the benchmark machine (32 virtual cores, Linux 6.18), through a mount with TLS and 200 chunks. All data was read back.
There were two benchmarks of three runs each. The first had 60d78b49 before one function was split, and the second 7d787410. Times are in µs.

**The machine's host was busier beside 0.5.** Its cores waited 7, 21 and 33 s in the first benchmark's runs of two minutes, and 11, 21 and 40 s in the second's. Beside 0.4.0 they waited 3 to 13 s.
The two runs with over 30 s are void, and are in brackets. We do not know whether the further threads add to that wait.

| `steady`, a disk each | 0.4.0 | 0.5 | Goal |
|---|---|---|---|
| The local p99 | 570; 631; 711; 612; 686; 595 | 642; 649; 616; 553 (597; 679) | |
| **The log's p99, waived** | 1,731; 1,693; 1,905; 1,839; 1,892; 1,780 | 1,807; 1,690; 1,723; 1,595 (1,954; 1,961) | |
| To local | 2.7 to 3.0 | 2.6 to 2.9 | 2, **missed** |
| In the safe mode | 1,924; 2,110; 2,084; 1,969; 2,192; 1,999 | 2,025; 2,071; 2,151; 2,118 (2,351; 2,237) | within a tenth of waived, **missed** |
| Its % delivered | 100 | 94.8; 99.2; 91.1; 91.5 (90.3; 83.2) | 98, **missed** |

0.4.0 has [pledges](pledges.md), which weaken C8. Without them and before [this version's changes](wait-for-witnesses.md), the safe mode delivered 70 to 80%.

| Six nodes in memory | 0.4.0 | 0.5 | Goal |
|---|---|---|---|
| Thousands of pages a second, 64 in flight | 26.7; 29.2; 28.0; 28.7; 27.5; 27.5 | 33.6; 32.9; 34.6; 27.5 (22.9; 23.5) | 62, **missed** |
| With 128 | 25.1; 31.4; 27.9; 30.5; 28.2; 29.1 | 42.9; 38.0; 42.4; 40.0 (35.6; 40.7) | |
| `busy`: thousands of pages, of 38 | 25.8; 26.4; 22.6; 26.2; 25.7; 25.9 | 31.5; 23.5; 30.2; 29.5 (24.3; 29.8) | 98%, **missed** |
| Its appends, of 2,000 | 1,153; 1,105; 1,069; 1,081; 1,187; 1,042 | 942; 925; 1,133; 1,039 (944; 1,038) | 98%, **missed** |

More depth now gains, so the gateway's loop is no longer the limit. `busy` pays for its further pages with about a tenth of its appends.

| pgbench to local, second benchmark | 0.4.0 | 0.5 | Goal |
|---|---|---|---|
| Waived | 0.55; 0.52; 0.50 | 0.53; 0.52 | 0.7, **missed** |
| Safe | 0.52; 0.52; 0.49 | 0.50; 0.47 | |

The void run of pgbench was cut off by its time limit of 55 s.

| Waived, a disk each, first benchmark | 0.4.0 | 0.5 |
|---|---|---|
| A lone append, p50 | 481; 435; 471 | 408; 388 (442) |
| A lone read, p50 | 297; 273; 307 | 284; 267 (305) |
| Thousands of skewed pages a second | 21.6; 22.6; 20.1 | 21.3; 23.7 (21.9) |
| Writes of 1 MiB a second | 917; 1,003; 850 | 955; 1,032 (959) |
| Their p99, ms | 31; 34; 38 | **55; 36** (39) |
| Reads of 1 MiB a second | 1,414; 1,480; 1,376 | 1,422; 1,491 (1,524) |
| Their p99, ms | 20; 20; 24 | **33; 24** (20) |

Large requests keep their rate. Their tail may be longer, and the gateway spends a fifth more on them. That was not traced. An idle gateway was not timed, and starts no further thread.

## What stands in the way

- **The tail, the rate on six nodes and `busy`:** see [kernel-threads.md](kernel-threads.md#what-stands-in-the-way).
- **The safe mode:** an append still waits for its [witnesses](wait-for-witnesses.md), which add about 350 to its median. Pledges with a retraction were not tried.
- **pgbench** waits for one write of its log at a time, on a gateway that is not overloaded. It [needs fewer hops](tail-of-a-mount.md#the-roofline-and-what-stands-in-the-way), and nothing here removed one.
