# 1721. The simulator waited for a drain that the manager had refused

The fault was the test's.

## How it showed
"Waited in vain for a drain" in seeds 2518648000140 and 2518648000199 (of [bug 1525](1525-seeds-that-fail-after-standby-room.md)), 2761925001575 and 3359151000088.
Standby room was suspected, and had no part in it.

## Cause
The manager refused each drain as `Indispensable`. One that has just started counts no node that it has yet to hear as a place for replicas, since that node may be long dead.
The simulator ignored the refusal.

## Fix
Its operator repeats the command, which must be accepted within 60 s. The drain then has the time that it had before.
A real operator who is refused in a manager's first moments must repeat it too.

## Test
The first two seeds, in `the_seeds_that_once_waited_for_the_operators_command_pass` in `sim/tests/seeds.rs`.
