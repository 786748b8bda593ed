# The final check of 0.3.0

These are first results. No check lost an acknowledged write or saw a wrong answer, except that one test found bug 1803, which was then fixed. **Several failed on stalls.**
They shared one machine of 32 cores, at a load of 50 to 150. Each ran on the newest code of its hour, so none had the fixes of bugs 1740, 1741 and 1860. Those marked * also lacked 1780, 1802 and 1803.

| Check | Result |
|---|---|
| An independent record through NBD and a mount* | 182,190 changes under its own checker, with 21,852 trims across borders, and half of the audit. It found bugs 1780, 1781 and 1802 to 1804. It left about 50 of 191 promises unchecked, and was not repeated after the fixes. |
| The scripts of 0.2.0's bugs* | 112 of 119 held. See below. |
| The older cases* | 19 passed. One needs the kernel's NBD driver, and was skipped. |
| `make prove`* | **Failed.** Every large search passed. Nine of 220,000 walks stall, on bugs 705, 1821 and 1822. `roll-calls` found no violation, but three of its searches never reach the states that they are for. |
| `make soak` | **Failed.** 8 of 3,424 seeds stalled, and 3 of 1,422 with snapshots ([1703](bugs/1703-stalls-of-the-final-soak.md)). Neither run ended: the first took 53 GiB and was killed, for a reason that we did not find, and we stopped the second. |
| `make audit` | **Failed** in 3 of 51 parts, with 13.8 million requests judged. `mixed` showed bug 1304 again, and `hot-rebuilds` bug 1303. In `power` a node had dropped a torn write, so `status` asked for `--accept-loss`, and the trial's plain `node trust` did not end the wait. |
| `make faults` | **Failed** in 2 of 48 scenarios and rounds. In round 851314702, chunks with a sound majority took 9.6 s to serve after two nodes had failed. In round 851314695 health stayed degraded for 90 s after a disk was emptied, since requests took seconds. Neither was traced; the machine's disk was probably saturated. The databases' faults and upgrades passed. |
| `make scale` | **Failed** after three nodes ([1806](bugs/1806-stores-outgrow-the-scale-test.md)). |
| The scripts that need the machine's loop devices | All four held. |
| Upgrades under load | PostgreSQL and MariaDB passed from 0.1.0 and from 0.2.0. An independent test of ced69e96 checked 1.96 million requests in mixed clusters, opened what both releases had stored, and found bug 1801. |

## The scripts that did not hold

| Script | Result |
|---|---|
| Twenty nodes at new addresses | Their chunks wait for `node trust`, by the fix of bug 1070. |
| A trust that waives a disk which has served | The advised trust was refused until `node discard-lost-writes`, as its message says. With that step it held three times. |
| A trust that revives a waived disk | Its set-up expects the old advice. With `--new-disk` it held twice. |
| A mount under a memory limit | The mount now refuses to start there. |
| A killed mount; an old etcd | A process had ended before the script could kill it; that etcd was not at hand. |
| 260 GiB over TLS 1.2 | It did not end within 20 minutes. |

## Changed tests
An independent reader found these looser than before, and they are not repaired:
- The simulator accepts `Blocked` for any request in a seed that is short of space, and repeats a drain after any refusal.
- The tests that unmount a killed mount repeat `umount` after any error, and one test of an empty disk no longer meets an original that has not joined.

## Cost
By the [same method as before](checks-after-0.2.md#cost), in turn on a quiet machine.

| Commit | The log's p99, ms | Times local | Load delivered in the worst round | pgbench, times local |
|---|---|---|---|---|
| 23612306 (0.2.0) | 1.27, 6.19, 1.42, 5.21 | 0.33, 1.19, 1.69, 2.55 | 76%, 37%, 42%, 41% | 0.67, 0.67, 0.72, 0.65 |
| b928e0af | 1.22, 6.65, 5.60, 1.58 | 1.85, 7.55, 5.68, 1.67 | 50%, 36%, 45%, 44% | 0.66, 0.67, 0.67, 0.67 |

PostgreSQL shows no cost. On each commit, six of the log's twelve rounds took 1.2 to 1.6 ms and six took 4.6 to 7.3 ms. The ratio is worse because the local disk was faster in the later commit's runs.
That is too noisy to rule out a cost, or to change the documents' figures.
