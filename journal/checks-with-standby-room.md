# The checks and the cost of the changes around standby room

## The scripts of 0.2.0's bugs
All 119 that can share a machine ran once on a61bf02f, at a load of 50 to 100 on 32 cores. 112 held.

| Script | Result |
|---|---|
| A full node beside a dead one, in two forms | Showed the stall. They hold with [standby room](standby-room.md) |
| Twenty nodes at new addresses | None is refused any more, but their chunks wait for `node trust`, by the fix of [1070](bugs/1070-copies-after-a-clean-stop.md) |
| A trust that revives a waived disk | Its set-up got no advice from `status` within 15 s. We did not look into why |
| A mount under a memory limit; an old etcd | Their set-up failed |
| 260 GiB over TLS 1.2 | It did not end within 20 minutes |

## Wider rounds of random faults
Rounds 1001 to 1004 of the [wider kind](changed-tests.md#with-wider-rounds-of-random-faults) passed on a61bf02f, with 200 faults. Twelve of the quick searches were run with roll calls, and found nothing.

## Cost
By the [same method as before](checks-after-0.2.md#cost), in turn on one quiet machine. No run timed out.

| Commit | The log's p99, ms | Times local | Load delivered in the worst round | pgbench, times local |
|---|---|---|---|---|
| a61bf02f | 1.45, 1.83, 1.47 | 2.38, 2.22, 1.25 | 46%, 78%, 100% | 0.69, 0.67, 0.66 |
| c89b8da9 | 1.83, 2.28, 3.65 | 0.49, 2.00, 4.72 | 49%, 38%, 33% | 0.70, 0.64, 0.69 |

PostgreSQL shows no cost. **The log's p99 and the delivered load may have become worse,** and three noisy runs do not settle it. A young store's smaller credit is the first suspect.
A trim of 63 chunks takes about 100 ms, where it took 10.
