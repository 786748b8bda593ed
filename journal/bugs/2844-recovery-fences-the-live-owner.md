# 2844. A recovery fenced the live owner

## How it showed
An [independent check](../independent-checks-of-0.4.md#leads-and-gaps) suspected it from reading, and a new test of the manager showed it. It loses nothing, but stops a database.

One node hears of an attachment that fences nothing. The metadata is restored from before that, and gives the same number to another owner. A recovery then finds both epochs. In half of the cases it named the forgotten one, and the live owner stopped on hearing that.

## Cause
Epochs of one number are ordered by their timelines, whose ids are random. A recovery took the highest that any copy of the record had.

## Fix
Of the epochs with the number of the last fence in any log, a recovery takes that fence's. A node's copy that differs only in that does not make the metadata outdated.
If the other owner does live, its fence or its handover makes it the owner, as for any that is newer than the metadata. So this mistake would correct itself, where the old one could not.

A forgotten epoch with a higher number still fences the live owner. It cannot be told from a takeover that was under way.

## Test
`a_recovery_keeps_the_owner_that_has_fenced_and_not_a_forgotten_one_of_the_same_number` in `manager/tests/repair/recoveries.rs`.
