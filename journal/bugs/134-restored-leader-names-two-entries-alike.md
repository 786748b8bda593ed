# 134. A leader that is restored with its memory gives two entries one name

**This bug is open.** Most of it is fixed.

## How it showed
In the model's first walks with restores of memory, at least 3 of 3,000 ended with two replicas that had applied the same slots and held
different blocks or ledgers. No owner had vouched in two of them. This breaks C5 and C9.

## Cause
An entry is named by its slot and term, and a replica that holds an entry of that name never asks for it again. A leader that is set back
with its memory leads until its node finds its connections broken. Meanwhile it may give a slot to another command than it did the first time,
and write that to its own disk. It then becomes a suspect and joins the next leader, with the false entry in place of the true one.

## Fix
When a node loses its last proved connection, each replica that has led drops its entries after the last slot that any follower has acknowledged
(`consensus/src/group/unwitnessed.rs`). None of those is committed, as far as this life of the process goes.

**What remains:** the restored process admits a request, syncs it, and is killed before it notices the restore. It notices when its peers reset its
connections, or after two seconds if it reaches none. So after restoring a machine with its memory, let it run for a few seconds.
By reading, a snapshot that is taken between the arrival of a candidate's votes and their merge could likewise give one term two lineages.

## Test
In `model/tests/scenarios/restores.rs`, `a_leader_that_was_set_back_drops_what_it_has_admitted_since` fails with the fault `KeepUnwitnessedEntries`, and so does
the search `setback`. `known_issue_a_leader_that_is_set_back_and_crashes_before_it_notices_keeps_a_false_entry` shows what remains.

## What did not work
These were judged on paper.

- Dropping such entries at every start. The disk does not say which were acknowledged, so an acknowledged write would be left on one disk after a plain crash.
- Comparing digests of the logs. That finds most cases after the fact. It cannot tell whether an entry that only the former leader holds is the one that
  a follower's later entry was ordered after.
- Admitting commands in the owner's order, so that a second run repeats the first. One stalled write would hold up all the others.

One way would be exact: the leader starts its own write only when a follower has said that the entry arrived. That write would end when the follower's
acknowledgement arrives, so the median latency need not rise. It costs a message for each batch, and the leader must send entries that its store does not hold yet. It was not built.
