# 1011. A successor stopped waiting for a close that was on its way

## How it showed
An independent test of the fixes of [820](820-close-seen-too-late.md) and [821](821-half-closed-successor.md) found it, and 0.2.0 has it too. Client A sent 400 KiB of small writes at 100 Mbit/s and closed.
Client B then connected and used the same block. A's write landed last in 20 of 20 rounds with TLS, and in 12 of 80 without.

## Cause
B stopped waiting for A the first time that the gateway held none of A's bytes. On a slow link that happens between any two commands. Under TLS a partial record was not even counted.

## Fix
The gateway no longer guesses that a client has caught up. Over TCP, a first command waits until each older connection has ended or can no longer write, or else for the whole promised second.
A Unix socket shows a close at once, so nothing waits there any more.

The second cannot be removed. Take two runs in which A is silent and B sends a read. In one A is alive and idle, so B must be answered, and so must A's next write. In the other A has closed, and that same write was delayed in the network.
The gateway receives the same bytes at the same times until after the write. NBD has no message that a client must answer, and TCP does not say what a peer has yet to send.

| Tried or weighed | Why not |
|---|---|
| Stop waiting after 50 ms of silence | One lost segment makes a longer gap. |
| The longer wait alone | Two existing tests failed: a write behind a waiting read or flush came after the old writer's later ones. Such a write now claims the right to write at once. |

The cost is that over TCP a reader, or any client of a shared export, gets its first answer after a second if an older connection is open. A new writer of an export that is not shared does not wait.

## Tests
`a_successor_waits_for_a_close_however_the_commands_before_it_are_spaced` in `nbd/tests/gateway/order/hung_up.rs`.
