# The checks and the cost of the first fixes to 0.2.0

## Checks
All ran on 86330356, at the same time, on one machine.

| Check | Result |
|---|---|
| `make test` | Passed, with 1,867 tests. It took 25 minutes beside the others |
| The simulator | 1,000 new seeds passed, and 250 with snapshots. That is a tenth of `make soak` |
| `make faults`, first run | Most parts failed, since other work filled the machine's disk. Their logs were not kept |
| `make faults`, second run | All 48 scenarios and rounds passed, and so did PostgreSQL and MariaDB under faults. Two waits took 4.6 and 4.8 s. It was stopped for lack of time during the upgrades |
| `make audit`, `make prove`, `make scale` | Not run. The audit's `node trust 1 2` after a power cut may now need `--accept-loss` |

## Cost
A log beside page writes over NBD, and pgbench on a mount, each against the local disk of a quiet machine with 32 cores. The first two commits ran in turn on one machine, and the last two on another.

| Commit | The log's p99, times local | Load delivered in the worst round | pgbench, times local |
|---|---|---|---|
| 23612306 (0.2.0) | 1.08, 2.36, 1.12 | 44%, 44%, 42% | 0.64, 0.68, 0.69 |
| 798f954e | 1.50, timed out, 0.88 | 56%, 51% | 0.66, 0.63 |
| 798f954e | 1.40, 1.82, 2.12 | 100%, 71%, 49% | 0.69, 0.67, 0.63 |
| 86330356 | 1.31, 1.42, timed out | 100%, 100% | 0.68, 0.68 |

No cost shows beside the spread of the runs.

**The two timeouts are not explained.** The first came after 500 s, where a run takes 145, with about three cores busy and no output. A hang of parvol is not ruled out.
The second run was cut off at 215 s while it was making progress. It had lost 125 s before its first cluster started.
