# 361. An election applies a released command again

It needed a leader that is resumed with its memory and then dies.

## How it showed
In the model. B applies a trim and then a write to the same page, releases both before C has them, and restarts. A is resumed and gives C the trim in a later slot. A dies, and B is elected with that entry.
The trim undoes the write.

## Cause
A merge saw that the trim's number was done. But a saved or received chunk state may also show entries that were applied past a hole, and those must be kept. It did not say which they were.
So [384](384-election-joins-two-branches.md)'s rule took an entry for a repeat only if the state could not be showing it, which it guessed from `last_write`, the slots held at a restart and the last number of an adopted state.
A trim escaped after any restart or resync. A write escaped after a resync, and after a restart with the repeat or a later slot in the log.

## Fix
A chunk state [lists](../../docs/internals/protocol.md#forks) the slot and the command of each entry past its prefix that it shows. Any other entry whose command is done is a repeat, and the guesses are gone.
The election then waits, as in [270](270-fork-with-commands-on-both-sides.md).

An entry that is applied in order is never listed. One past a hole takes 16 bytes of memory, and 2 to 4 in a saved state, until the hole is filled.
A state of version 3 opens with an empty list. That is safe: it can show only entries of that version, which have no preconditions and are not checked.

## What would not work
These were only tried on paper.
- Waiting in every doubtful case. It stalls elections that follow no fork.
- A bitmap of the slots alone. After a resync a state shows slots whose entries the replica lacks, and a voter may fill one with a repeat from the other branch.
- A second set of numbers, for the commands within the prefix. A command that is shown past a hole could then return in another slot, over a successor that is shown too.
- Storing the pairs as they are. A full window would take about 10 KiB of the 16 that a replica's state is counted at, so differences are stored.

## Test
`an_election_does_not_apply_a_write_again` and `an_election_does_not_apply_a_trim_again` in `model/tests/scenarios/branches.rs` have six cases each. Seven of the twelve undid the write before the fix.
`consensus/tests/interleavings/past_holes.rs` demands that an election without a fork keeps such an entry after a restart, an upgrade and a resync.
