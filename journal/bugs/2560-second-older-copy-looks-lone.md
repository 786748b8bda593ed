# 2560. A gateway gave up its evidence against the second of two older copies

It gave old data (C9, C2, C22). No release had it.

## How it showed
An independent check stopped node 3, wrote through nodes 1 and 2, and restored both their disks. Only node 2 could not reach the manager.
A new reader, an attached reader and `attach --force` all read the old data at once, in 3 of 3 runs.

## Cause
3271a85d, a fix for [bug 2463](2463-readers-wait-after-healing.md), let a gateway give up a position if only one voter lacked its own, and the others were trusted.
Node 1 heard from the manager that it was an older copy, and caught up from the other two. That raised its generation, so it no longer lacked the gateway's position. Node 2 then looked like the only older copy.

The rule took "lacks no position" for "has forgotten nothing". Its tests had two older copies of which both or neither had been told.

## Fix
That commit is reverted, and bug 2463 is open again: a wait is better than a wrong answer.

## Test
`the_second_of_two_older_copies_serves_no_gateway_after_the_first_has_caught_up` in `node/tests/scenarios/older_copies.rs`.
