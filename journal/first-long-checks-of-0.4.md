# The first long checks of 0.4

These are first results, on release builds of 8b827557. No check lost an acknowledged write or saw a wrong answer.
They shared one machine of 32 cores, at a load of 140 to 260, with their disks in memory.

| Check | Result | Time |
|---|---|---|
| `make faults`, scenarios | All 36 passed in both modes | 6,300 s in all |
| Its rounds of partial faults | Seeds 4211277157 to 4211277160 passed in both modes, and 1144134880 in the safe one | 270 s each |
| Its random rounds | **Two failed** and six passed. The other 12 were stopped or not begun, for lack of CPU | 370 to 735 s each |
| `make faults-databases` | Passed, with both databases on both kinds of machine | 18 minutes |
| `make faults-rollbacks` | Passed its 50 rounds | 17 minutes |
| `make faults-upgrade` | Passed from 0.3.0 and to the next version, with both databases | 11.5 minutes each |
| `make audit`, seed 1 | **Four of 51 parts failed**, with 11.9 million requests judged | 6,100 s in all |

| Failure | Cause |
|---|---|
| Round 4211277161, waived: service took 9.5 s | [Bug 2543](bugs/2543-snapshot-stalls-a-sound-neighbour.md) |
| Round 4211277160, safe: health stayed degraded for 90 s | The machine's load, as in [36c](bugs/36c-slow-round-of-make-faults.md). This seed has a timeout of 300 ms, and 6,637 requests met it while the load rose from 190 to 260. Every replica was in sync, and `status` said only that the volume was slow |
| `hung-disks`: a wait of 10.1 s | [Bug 2542](bugs/2542-slow-leader-beside-a-recovered-peer.md) |
| `hot-rebuilds`: 28 MiB left after 75 s | [Bug 1303](bugs/1303-rebuild-beside-fast-disks.md) |
| `desk`: exit status 75 | The check was out of date, and [has been changed](changed-tests-0.4/excuses-of-0.3.md) |
| `recipes`: a script was missing | The audit had been copied out of its tree. From a whole tree the part passed |

One earlier start of the audit checked nothing, since its directory was under `/dev/shm`, which each part mounts over.

## The model check

`make prove` was not run whole. Its quick searches with roll calls found no violation, and the three that never reached their states [now do](changed-tests-0.4/excuses-of-0.3.md).
It still fails, but not on the nine walks of 0.3, since every change of the protocol changes each walk's course. Walks 3,000,005,193, 3,000,005,550 and 4,500,000,237 stall, and three that stalled in 0.3 now pass. Nobody has counted them all.

On this machine a state costs about 60 µs. By samples of 100, a walk costs 5 ms through a resume, 314 ms with one small disk, and 30 to 73 ms otherwise. So the whole takes about 8 hours of one core.

## Why the soak of 0.3 took 53 GiB

This follows from reading the code, and was not measured. A seed that may restore a machine's memory [records](simulator.md) every call to its nodes and every byte that they read, for as long as each process runs.
Nothing bounds that but the seed's length, and one was seen to take 2 GB. `make soak` plays a seed on every core, so 32 of them can take that much with no leak. A seed that stalls runs to its timeouts, and so records the most.
The soak itself keeps only counters and fingerprints. `parvol-sim soak --threads 8` bounds the sum as the tests do.
