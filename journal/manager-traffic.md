# The managers' requests and connections

**The problem.** At 600 servers of 8 disks and 4,000 attached volumes, an idle manager was to answer 14,560 requests a second on 17,600 connections,
with half a core. Without TLS it admits 16,384. [managers-at-scale.md](managers-at-scale.md) is about the work behind each request; this is about the requests themselves.

With 960 disks, 800 gateways and almost no chunks, it took 42% of a core for about 2,900 requests a second, or 145 µs each, on a busy machine.
The kernel had 36% of that and the allocator about 15%. No function of ours had over 5%. So the cost is in being woken with cold caches, and the remedy is fewer requests.

| Idle, each second | Before | After |
|---|---:|---:|
| Heartbeats | 4,800 | 600 |
| Polls for node specs | 960 | 120 |
| Gateways' reports | 4,000 | 0 |
| Owners' queries | 4,000 | 4,000 |
| Polls for layouts | 800 | 800 |
| All | 14,560 | 5,520 |
| Connections | 17,600 | 9,200 |

## What was built
**A server's nodes share requests.** Each node keeps its two threads and its own calls, so a hung loop still falls silent alone, and cookies and testimonies are untouched.
Calls that come within 10 ms travel together, and routine ones are timed by the server's clock. A batch grants only the usual case. Whatever needs a decision or is refused goes again alone,
so errors keep their status codes, and one node's trouble is not its neighbours'. A batch uses the client of the first node that has the sender's certificate.

**A gateway's report travels with its query.** The reporting thread stays, and speaks after 1.15 s without one: a broken or fenced gateway makes no queries, and a manager
that is cut off from etcd refuses them but still takes reports.

**A layout lists only the chunks that changed.** A rack's repair changes 80,000 chunks twice each, and each change sent all 200 chunks of its volume. A new size, address or manager still sends the whole.
A poll that finds its volume unconfirmed waits 2 s at the manager. It used to be repeated every 25 ms, by every gateway at once after a change of manager.

**A node keeps its cursor across managers,** if it had the last version of the timeline before. That spares a new manager 2.4 million assignments. A node that was behind gets all of its own.

**Bulk work takes turns.** Long reports and complete node specs queue for one turn, which routine requests do not need. After 1.5 s a complete one is told to come again.

**Handshakes have their own threads.** Each also used to walk every credential in use, which is 4,600 at the target.

## What each change gained
The manager's share of a core when idle. The builds in a row ran side by side, once, with a load of 60 to 120 on 32 cores, so a few points mean nothing.

| Disks, gateways | Before | Shared requests | And the middleware in two stacks | And one thread, not four | Or four runtimes of one thread |
|---|---:|---:|---:|---:|---:|
| 960, 800 (one after the other) | 42% | 31% | | | |
| 240, 1,200 | 37% | 37% | 33% | 23% | |
| 480, 800 | | | 26% | 19% | 27% |

The first step is understated, because the simulation changed with it: its reports got histograms and cookies, and its gateways stopped calling in bursts.
The layout's differences, the turns and the handshakes' threads were not timed by themselves. Keeping the cursor is the difference between the last two rows of the next table.

One thread saves over a quarter ([the patch](manager-traffic-threads.patch) has both variants). It was left out: a rack's repair needs nearly two cores, and one credential could keep that thread busy.

## The whole target
One run of 6f19bb65 on an idle machine of 32 cores. [scale.md](../docs/scale.md#the-managers-at-ten-times-that) has the commands' times.
In the last two rows, the failures include every try while no manager was active.

| | Seconds | Heartbeats | Failed | Longest, ms | Queries | Failed | Manager, % of a core | MiB |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Enrol every disk | 15 | 42,959 | 0 | 56 | 0 | 0 | 78 | 116 |
| Create and attach every volume | 85 | 408,360 | 0 | 806 | 236 | 0 | 110 | 729 |
| Make every replica | 45 | 199,645 | 27,292 | 6,324 | 36,941 | 7,892 | 148 | 1,399 |
| Idle | 10 | 48,000 | 0 | 60 | 40,002 | 0 | 120 | 1,409 |
| Repair a disk | 1.1 | 28,888 | 0 | 155 | 16,632 | 0 | 152 | 1,500 |
| Repair a server | 4.9 | 68,308 | 0 | 634 | 28,013 | 0 | 173 | 1,504 |
| Repair a rack | 102 | 1,014,817 | 0 | 1,920 | 257,824 | 0 | 186 | 1,559 |
| A standby knows the health | 27 | 245,614 | 171,096 | 6,364 | 127,254 | 74,233 | 273 | 1,331 |
| The same, just after a change | 52 | 317,561 | 196,200 | 6,188 | 218,287 | 111,094 | 293 | 1,399 |

A first try did not finish in 290 s. Half the size showed why:
- Once nodes counted as absent, each owner's query assessed its whole volume, which made more of them absent. It now assesses 16 chunks and believes the index about the rest.
- Each node spec walked its node's 500 chunks, even to bring only a version. That was 14% of the manager's time in a rack's repair. A node now keeps its last 64 changes in order.
- [Bug 530](bugs/530-deposed-while-loading.md).
- The simulation's disks looked empty until their first orders, so the manager began to balance them.

## The distance left
The profiles are from smaller runs on a busy machine.

| Missed | By | Where the time goes | What to try next |
|---|---:|---|---|
| Idle CPU | 2.4 times | 215 µs a request. With 4,000 gateways: the kernel 37%, the HTTP stack and tokio 22%, the allocator 16%, our own code 9%, TLS 6% | One request for all the gateways of a host; or a stream of frames on one thread for queries, without HTTP |
| A standby | 1.8 times, or 3.5 | About 2 s to take the seat, 7.5 s to load, and 18 s more. Applying the records takes 1.2 s by itself and the reports 6 s; the rest was not profiled | Standbys that keep the records loaded; callers that back off while no manager is active |
| A rack | 1.7 times | 1,260 transactions in turn, at 80 ms each. Each waits for the lock among 10,000 heartbeats and their node specs a second | Let the planner go first; do not report at once a node spec that brought only a version |
| `/metrics` | 1.3 times | The relayed series of 8,800 processes are nine tenths of it | Scrape those at their own ports |

The standby logged that it was active after about 10 s, but a new caller's ping succeeded only at 27 s, when the health was already known. Why it waited is not known.

Long lists of changes still overload it, as when every replica is made at once: they wait 1.5 s for their turn and then all go ahead. A cold start of the whole target would do the same, and was not run.

## What was not built
| Option | Why not |
|---|---|
| Idle owners query less often | A session shows a restored machine only once a query has passed, and lapses after 5 s. And a database is never idle. |
| No long polls: a heartbeat's reply brings the news | A new volume would wait up to a second, and the target is 0.5 s. |
| One thread for a server, which polls for all its nodes | A blocking poll cannot be widened when a node starts or finishes a slow save. With batches, such a node polls alone until the common deadline. |
| Only the nodes concerned are sent a new version | That every node stores every version within a second is what lets any one of them expose old metadata. It now costs two or three requests for each server, in a second with any change. |
| A new manager learns from etcd's revisions when each record changed | It would spare the assignments of nodes that were behind too. But a copy of the keys into another etcd reorders those revisions, and a node would silently miss a change. |
| A manager becomes active at etcd's quota | Only a write to the seat shuts out the last one. Compacting and defragmenting an etcd that others may share is not ours to do. Every command gives the remedy instead. |
