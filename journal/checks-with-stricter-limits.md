# The first runs with stricter limits

The fault runner and the audit let requests wait for up to 90 and 25 s beside a sound majority. These are their first results with [limits of 4 to 10 s](changed-tests.md).
The program was that of 7bea61f3. Other work kept the machine's load at 50 to 120, on 32 cores.

| Check | Result |
|---|---|
| The fault runner, with 165 faults | Two parts failed. A takeover just after a node fell silent took 5.0 s, which C6 states, and which the limit now allows. Round 2021733900 has a timeout of 300 ms, and met bug 36c |
| The audit's `mixed` | A chunk had no leader for 20 s: [1304](bugs/1304-idle-chunk-beside-a-one-way-cut.md) |
| `hot-rebuilds` | It failed twice: [1303](bugs/1303-rebuild-beside-fast-disks.md) |
| `readers` | It demanded an answer that bug 981's fix withholds. It now demands the wait, and passes |
| `script` | Its note of a takeover came 50 ms after the old owner's first refusal, since only a sleep of 0.5 s orders the two. That race is still in the audit |
| `mass-failover` | Twice, `volume verify` of 400 chunks did not end within the audit's 60 s. Whether only the load caused that is not known |
| The audit's other parts | Passed |
| The simulator, on 7134f085 | 498 of 500 new seeds passed: [1307](bugs/1307-seeds-that-stall-beside-a-broken-node.md) |
| A rolling upgrade from 0.2.0, newly in `make test` | It failed on bug 1243 until that was fixed |

None of them saw lost data or a wrong answer.

## Cost
By the [same method as before](checks-after-0.2.md#cost), in turn on one quiet machine. No run timed out.

| Commit | The log's p99, times local | Load delivered in the worst round | pgbench, times local |
|---|---|---|---|
| 2a443331 | 1.06, 0.39, 1.87 | 31%, 65%, 32% | 0.65, 0.67, 0.66 |
| 94a56deb | 0.36, 2.71, 1.51 | 49%, 39%, 38% | 0.69, 0.67, 0.69 |

No cost shows, but the log's figures are too noisy to rule one out.
