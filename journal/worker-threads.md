# Worker threads: a busy connection moves, and comes back

## The problem

A node was one thread, and so was a gateway. The leader of a hot chunk spent 45% of its core on sending and receiving
([hot-path.md](hot-path.md)), and an urgent write waited behind that work at every hop.

## The design

Every connection starts on its event loop. One that streams bulk is *offloaded*: its socket, TLS session, inbox and outbox move to a
worker, which has a reactor of its own and runs the same code on them. The worker passes the loop batches of whole, verified
messages ([transport.md](transport.md)), and the loop passes it outboxes, over channels that take no lock.

| Question | Choice | Rejected, on paper |
|---|---|---|
| What moves? | A whole connection | Its two directions apart: rustls has one state for both. Single jobs, such as a checksum: the kernel's copying costs several times as much. |
| When? | While it streams | Always: an idle node would hold threads, and a lone read would cross four of them. |
| Who handles damage, a half-close or an oversized NBD write? | The loop, after the connection has come back | The worker, which would be a second implementation of each rule. |
| How does NBD order two clients? | The loop's epoll still watches for a hang-up, and a question about unread input takes the connection back first | Answers from the worker's last report, which may be older than another client's request. |

## What the tests found

One suite runs inline, on workers, and with connections taken back every few turns, each with and without TLS. The tests with real
clients were also run with every connection forced onto a worker.

- A socket's `Drained` from before a move was passed up, with 57 MB still queued in its TLS session.
- A half-close that a worker had seen first was never announced, so the gateway kept that connection for ever.

Reading found a third. The node repeats a lost entry only while nothing is queued for that peer, and under load something is nearly
always on its way to a worker. It now asks `is_backed_up`, which counts only what waits for the socket.
