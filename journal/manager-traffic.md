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

## What was not
| Option | Why not |
|---|---|
| Idle owners query less often | A session shows a restored machine only once a query has passed, and lapses after 5 s. And a database is never idle. |
| No long polls: a heartbeat's reply brings the news | A new volume would wait up to a second, and the target is 0.5 s. |
| One thread for a server, which polls for all its nodes | A blocking poll cannot be widened when a node starts or finishes a slow save. With batches, such a node polls alone until the common deadline. |
| Only the nodes concerned are sent a new version | That every node stores every version within a second is what lets any one of them expose old metadata. It now costs two or three requests for each server, in a second with any change. |
| A new manager learns from etcd's revisions when each record changed | It would spare the assignments of nodes that were behind too. But a copy of the keys into another etcd reorders those revisions, and a node would silently miss a change. |
| A manager becomes active at etcd's quota | Only a write to the seat shuts out the last one. Compacting and defragmenting an etcd that others may share is not ours to do. Every command gives the remedy instead. |
