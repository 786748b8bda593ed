# 807. Of two takeovers that wait for nodes, the earlier could win

## How it showed
It was left over from [bug 803](803-an-old-takeover-fences-a-later-one.md). If both had waited for over a minute, the first to ask after the nodes' return got the volume, and the other failed.

## Cause
The manager kept no order among those that it told to wait.

## Fix
It keeps their order in memory. An earlier one waits while a later one goes on asking, and is refused once that has the volume. A later one that has gone holds it up for 5 s.

Refusing the earlier one at once was rejected: a late request of a dead takeover would then end a living one.
A request from the owner's own host takes no place in the order, since it may be a mount that replaces its gateway. A parameter to tell the two apart would need a new level.

## Test
`of_takeovers_that_wait_for_nodes_the_later_wins_whichever_asks_first` in `manager/tests/stores.rs`.
