# 2825. A new manager did not wait for the first relays

## Who found it
Reading the code, when the fix of [2823](2823-the-list-of-readers-has-gaps.md) needed the same flag.

## How it showed
It has not been seen on real processes. A manager that has just started is meant to let no owner fence for 0.8 s, in which the nodes relay what the last owner was promised. It never waited.

## Cause
Loading the metadata marked each volume as older than the manager. The manager's first decision, which begins its timeline, then reset all that it knows only in memory, and that mark with it.

## Fix
That decision sets the mark. An attachment in a manager's first 0.8 s now waits for the rest of that time.

## Test
`a_new_manager_waits_for_the_first_relays_before_any_owner_fences` in `manager/tests/owners.rs`.
