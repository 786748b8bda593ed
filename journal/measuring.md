# Measure on the event loop, and carry the figures in the reports that exist

**The problem.** Operators need latency histograms from every role, and `top` and the dashboard need them in one
place. A write may not pay for that, the simulator must stay deterministic, and an idle node must stay small.

All figures are from the dev profile, on a machine that was busy with other work (a load of 45 to 75 on 32 cores).

## Recording
`prometheus-client`'s own histogram takes a lock for each observation, and `hdrhistogram` is kilobytes to send each
second. Both were ruled out on paper. Ours is 92 plain counters, four to a doubling, owned by the event loop. A
duration is the difference of two times that the loop was told anyway, so no clock is read. One record takes 2.8 ns.
The price is that a request which starts and ends within one step counts as instant, and that a percentile of few
requests can be a quarter too high. The library only encodes the page.

A stall shows in no histogram until it is over. So a gateway also gives the age of its oldest request, and the alert
goes by that.

## Getting it out
| | For | Against |
|---|---|---|
| Relayed by the manager | one target, no new port, and the dashboard needs the figures there anyway | blind while managers are down, which C12 makes a normal state |
| A port on each process | sees through that | a thousand targets and credentials to list |

Neither would do alone, so one table of metrics serves both, and the port is optional.

| An idle node with 400 replicas, over a minute | CPU | Private memory | Resident, with the shared binary |
|---|---|---|---|
| before | 0.087% | 5.2 MiB | 15.2 MiB |
| after | 0.085% | 5.3 MiB | 16.8 MiB |
| with a port, scraped every 15 s | 0.089% | 2.3 MiB | 14.1 MiB |

The last had been restarted to get its port, so its memory does not compare with the others.

With the reports of 600 nodes and 400 gateways fed to a real manager, `/metrics` is 80,000 lines and 4.9 MB in 0.2 s,
and the dashboard's overview is 0.6 MB. The status walks 80,000 chunks under the manager's lock and takes 0.1 s. So
the overview is shared between viewers, and the thread that finds events walks only after a change, for a tenth of
the time at most.

## How long repair will take
A manager starts only a few copies at once, so the bytes left in those say little. Two estimates were compared each
second with the truth, in one repair of 16 replicas of 6 to 44 MiB under load, which took 66 s:

| | First answer after | Estimate over truth, until the last 5 s |
|---|---|---|
| replicas left, over replicas finished in a second so far | 12 s | 0.72 to 2.8 |
| bytes left, with waiting replicas taken as average, over the last 30 s of copying | 1 s | 0.62 to 2.1 |

Bytes won mostly by answering at once: at the default rate, a full chunk takes 80 s. Counting remains for replicas so
small that the log catches them up with no copy. Both are rough because the pace is not steady. It fell from 15 to
6 MiB/s, with one node left in the rack to receive.

**A wrong guess** (a4ea7f1). Balancing plans no further than its next moves, so its work is estimated from how far
nodes are below their shares. I applied that whenever no repair was waiting. But racks can keep nodes uneven for
good, and with 10 s to go the forecast jumped from 15 s to 76. It now applies only while every move is a balancing one.

## The recipes
docs/operate.md is run by a test. Its first draft said that a disk which is put back after a spell on an empty one just
works, and the test hung. The empty disk had replaced the node's witness, so the old one needs `parvol node trust`.
