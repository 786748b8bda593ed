# 1012. A reader that half-closed stopped every client for a second

## How it showed
An independent test of the fix of [821](821-half-closed-successor.md), which caused it, found it. One client was paused within a write. Each new connection that sent a read and half-closed then stalled an unrelated writer for 985 ms. No release has it.

## Cause
The half-closed connection waited for its predecessors, and every open one yielded to it.

## Fix
Nobody yields to a connection whose input has ended with no change left in it. On a Unix socket, where it was found, [nothing waits for predecessors](1011-successor-stops-waiting.md) any more.

One that leaves a change on a shared export over TCP still holds the others up for the rest of its first second. An older client may be its successor or its dead predecessor, so neither may go first until that is known.

## Tests
`a_reader_that_half_closes_while_it_waits_holds_up_nobody` in `nbd/tests/gateway/order/hung_up.rs`.
