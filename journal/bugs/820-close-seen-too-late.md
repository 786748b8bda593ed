# 820. A closed connection's write landed over a later, acknowledged one

## How it showed
An independent test of the clients found it. Client A sent a write and closed, and client B, which was already connected, then used the same block. If the gateway was held up for a moment, A's write came last: in 279 of 800 rounds with a pause of 12 ms, and in 1 of 5,000 with none.

## Cause
The gateway knew of hang-ups only as of its last `epoll_wait`, and read B's socket after that call. So it could take commands that were sent after a close which it had not seen.

## Fix
The gateway asks for hang-ups after it has received commands and before it takes them (`Net::refresh_remotes`). A close that came before those commands is then always seen, however the threads are scheduled.

That alone was not enough for a connection on a worker thread. The worker closes the socket when it ends, and epoll then forgets the hang-up that the loop had yet to fetch. Taking the worker's reports first leaves a window between the close and the report, so the loop now keeps the socket open until it has dealt with it.

Among connections that have hung up, one that is gone now comes before one that is only half-closed, since it can see no reply.

The cost is one `epoll_wait` for each batch of commands, and only while several clients are connected.

## Tests
`a_hang_up_shows_without_a_turn_of_the_loop` in `workers/tests/conformance/offloading.rs`, and the case `clients/closed-clients-write-lands-last.py` in `testing/cases`.
