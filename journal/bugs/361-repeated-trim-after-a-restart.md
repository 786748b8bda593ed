# 361. An election applies a released command again

**This bug is open.** It needs a leader that is resumed with its memory and then dies.

## How it showed
In the model. B applies a trim and then a write to the same page, releases both before C has them, and restarts. A is resumed and gives C the trim in a later slot. A dies, and B is elected with that entry.
The trim undoes the write.

## Cause
A merge sees that the trim's number is done. But a saved or received chunk state may also show entries that were applied past a hole, and those must be kept. It does not say which they are.
So [384](384-election-joins-two-branches.md)'s rule takes an entry for a repeat only if the state cannot be showing it. For a write, `last_write` usually settles that. For a trim, after a restart or a resync, nothing does.
By reading, a write escapes too if the candidate has applied a later slot, or held one at its restart.

## What would fix it
A chunk state could list the slots past its prefix that it shows. Waiting in every doubtful case would instead stall elections that follow no fork.

## What to do
Boot a restored machine instead of resuming it.

## Test
`known_issue_an_election_after_a_restart_applies_a_trim_again_over_its_successor` in `model/tests/scenarios/branches.rs`.
