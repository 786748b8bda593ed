# 732. Damage to a partly overwritten block on a leader can stall its chunk while a node is down

**This bug is open.**

## How it showed
It is what the fix for [864](864-repair-refused-for-a-neighbours-stamp.md) leaves, and its author wrote the test.

## Cause
A follower that is behind is believed only if its bytes match the checksum of the damaged piece. If part of that piece has been overwritten, no replica can read all of it any more.

## Fix
None yet. What could be tried: let a resync send a range as damaged, so that only reads of that range wait. That needs a new message.
Without one, the leader could check the follower's bytes together with its own unchecked copy of the overwritten sectors. That would not help if those are the damaged ones, or cannot be read.

## Tests
`known_issue_a_follower_that_is_behind_cannot_repair_a_partly_overwritten_page` in `node/tests/scenarios/damage.rs`.
