# 821. A successor that half-closed did not wait for a dead client

## How it showed
An independent test of the clients found it. Over TCP, client A sent 4 MiB and a write, and closed. Client B then connected, wrote the same block and half-closed before its answer came. The block held A's data in 42 of 240 rounds.

## Cause
A connection stopped waiting for older ones as soon as it had hung up, because open connections yield to it, and the two would have waited for each other.

## Fix
It still waits, but only until the older connections' input has been *read*, which needs none of their commands to be taken. If that shows a close, the older one goes first. If not, it is alive, and yields.

Letting the older connection go on meanwhile was the first idea. It is wrong when the older one is the successor, since the newer one's write then lands last. The second test below guards against that.

The cost is that the first command of a half-closed connection can wait for up to a second, as any other's could.

## Tests
`a_successor_that_half_closes_still_waits_for_a_close_that_is_on_its_way` and `a_connection_that_hangs_up_after_its_first_command_comes_before_an_older_one` in `nbd/tests/gateway/order/hung_up.rs`.
