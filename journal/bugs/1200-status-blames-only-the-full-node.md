# 1200. Beside a full node, `status` gave a command that did not end the stall

## How it showed
The simulator found it in 2 of the first 170 seeds that had snapshots on full disks, 1000000000113 and 1000000000122. One voter was full and untrusted. A second was untrusted too,
and its reads hung or it had no file descriptors. `status` advised `parvol node trust --without` the full node. That trusts only the faulty one, and the chunk went on waiting.
In seed 291 the faulty node was full and led the chunk, and both followers were untrusted. `status` spoke only of room.

## Cause
If no voter was down or cut off, the manager took a full one for the voter that was missing. As in [bug 1035](1035-no-advice-beside-a-partial-failure.md), it cannot see that another fails in part.

## Fix
If the full node is untrusted itself, a second sentence names that other cause, and the command that trusts the full node.
If two voters are untrusted, that is now named before a lack of room.
Giving only bug 1035's sentence was the other choice. It would have dropped the advice to make room, which risks nothing.

## Test
`a_full_node_that_is_untrusted_too_is_not_taken_for_the_only_cause` and the test after it, in `manager/tests/health.rs`. The seeds passed once the simulator's operator was given the new advice.

## Cost
A longer sentence.
