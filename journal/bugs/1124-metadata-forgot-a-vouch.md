# 1124. Old metadata forgot a vouch of which the owner could have told it

## How it showed
C9 stated it as a limit that nothing could close, and the attempt to prove that found a witness. The owner vouches for C and a copy of B's disk, and writes. The metadata is restored to before the vouch, and C and the copy are lost.
The owner goes on asking the manager each second. Its successor still read old data from A and the original.

## Cause
The owner had a vouch's term stored once, and never said it again.

## Fix
In each new session with a manager, the owner has the terms of its vouches stored again (`stored_floors` in `client/src/vouching.rs`). That uses the query's present field, so it needs no new level.

## Cost
After a change of manager, one more confirmed query by each owner that has vouched.

## What remains
If the owner does not reach that manager before it is replaced, [nothing in reach knows](../impossible.md#4-a-copy-of-a-disk-and-old-metadata).

## Test
`nor_does_it_if_the_metadata_has_forgotten_the_vouch_and_the_last_owner_has_reached_the_manager` in `node/tests/scenarios/clones.rs`, which failed without the fix.
