# Six hundred nodes on one machine, and one dense server

[Scale](../docs/scale.md#what-a-run-measures) has the method and the result. Unless it says otherwise, each figure here is one run.

## A nearly empty store
`make scale` allowed 320 MiB for a store, so 600 did not fit. The journal's reserve for 400 replicas is 50 MiB, and the file grew to three times its data *and* that reserve.
The spread is there to make long runs of free blocks, and the reserve is free already. Counting it once gives 85 MiB, and changes no format.
A smaller reserve for each replica was rejected, since a full disk must still hold elections.

## An idle node's memory
Formatting allocated 16 MiB of zeroes for each step, and [the allocator kept about 12](work-per-page.md#an-idle-node). Steps of 4 MiB avoided that, but shifted every scenario's virtual time.
Now all steps write from one buffer, which is never touched, and the disk sees the same operations.

The worst of 600 nodes held 29 MiB. That does not show this change's gain: those stores start at 8 MiB, which is one step, and 30 of them held 23 to 30 MiB before it.

## The first run failed
It had made most of its volumes after 294 s, and then `volume create` timed out. The virtual machine was new, and its cores had waited 1,340 s for the host.
Before the second run its memory was written once, and they waited 32 s. So the machine was one cause, and the two runs do not show what the fixes gain.

A crowded machine showed the same collapse with 90 nodes, and three causes in the product.

| Change | Gain by itself |
|---|---|
| [A growing file is not a hung disk](bugs/542-growth-taken-for-a-hang.md) | Shown only in virtual time. False verdicts of a slow disk explained 1,256 of 1,337 chunks that elected again, but others came after this fix alone |
| [Timeouts follow the delay that most peers share](bugs/543-overload-feeds-on-itself.md) | 14,313 elections instead of 31,292, and the cluster became whole |
| A new chunk's preferred leader has a head start of 3 s, not 1 | Shown only in virtual time |

The stretched timeouts probably have a price. A paused node cost 599, 892 and 898 ms among 600 on busy cores, where [an earlier version](figures-of-scale.md) took 419.

## What is still missed
| Figure | Got | Target | What is known |
|---|---:|---:|---|
| Needless elections | 890 | 5 | No peer was down or slow by then. Among 120 nodes, 80 of 16,000 chunks elected again. Five were looked at: each was first won in term 2, and passed to another node 2.7 s later. The head start ends with term 0, so a late first election is probably lost to a voter. Keeping it until a first leader serves was not tried |
| An idle node's CPU | 1.0% | 0.5% | The whole machine used 4 cores, with 400 gateways, the managers and a profiler. Wake-ups lead the profile, and then rebuilding the report of 400 replicas each second. Reporting only the replicas that changed was not tried |
| Creating and attaching | 1.26 s | 1 s | Not profiled by itself. While all volumes were made, the reporting threads and the manager's were the busiest, which points to the same report |

**The cold start has little margin.** It took 51.5 s, and the earlier version 14.5. All cores were busy, mostly in wake-ups and TCP, and gateways logged 148,000 failed path checks.
A gateway's timeouts and the 2 s of a path check do not stretch. The run then waited about 85 s for the cluster to settle, and either of its two waits fails at 90.
The cause was not traced. There were 96 resignations, after each of which a node declines leaderships for a minute.

## One dense server
Four equal servers are harsher than a fleet: each surviving disk wins 56 elections, where one of 29 peers would win six. All the load goes to the victim's chunks, 20 requests a second to each on average.
That is the target's mean, and the machine could not give it to all four servers.

| The longest wait at each of three kills, ms | | |
|---|---|---|
| At first | 2,875, 260, 221 | With a profiler and debug logs. The first kill was on the starved machine, where the healthy cluster waited 2,296 |
| [One probe at a time](bugs/540-probes-slow-elections.md), and fewer reads for catching up | 211, 266, 232 | With them too. The elections ended in 100 ms instead of 240, but the wait shows no gain |
| With all changes, and neither profiler nor logs | 188, 160, 163 | Kept. How much of the difference is the profiler's was not measured |
| With the heap in huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 147, 170, 135 | Not kept: the ranges overlap, and peers noticed the death after 48 to 71 ms, against 62 to 68 |

A killed process's sockets close only after its memory is freed. For a test program that took 2 ms with 1 MiB, 37 with 250 and 219 with 1,000.
So the target is met for thin chunks, and would be missed by a server with a large index.

The server's first return cost 1.75 s in both of the last runs, and later ones under 0.3 s. That was not profiled. Each time, most of its nodes took themselves for slow while they caught up.
