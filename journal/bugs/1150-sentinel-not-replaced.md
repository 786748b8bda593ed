# 1150. Nothing replaced a mount's sentinel

## How it showed
By reading, after the fix of bug 783 had added the sentinel, which 0.2.0 lacks. If it alone died, a later kill of the mount left the writers running.

## Cause
The mount looked at that child only to end it.

## Fix
The mount looks ten times a second. It continues a stopped sentinel, and gives a dead one's descriptors to a new one.

## Test
`a_sentinel_that_dies_is_replaced` in `parvol/tests/mount/lease.rs`.
