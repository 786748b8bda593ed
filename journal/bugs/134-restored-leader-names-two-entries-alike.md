# 134. A leader that is restored with its memory gives two entries one name

## How it showed
In the model's first walks with restores of memory, at least 3 of 3,000 ended with two replicas that had applied the same slots and held
different blocks or ledgers. No owner had vouched in two of them. This breaks C5 and C9.

## Cause
An entry is named by its slot and term, and a replica that holds an entry of that name never asks for it again. A leader that is set back
with its memory leads until its node finds its connections broken. Meanwhile it may give a slot to another command than it did the first time,
and write that to its own disk. It then becomes a suspect and joins the next leader, with the false entry in place of the true one.
A candidate that is set back between the arrival of its votes and their merge could likewise give one term two histories.

## Fix
A node writes such a *decision* only once a peer has echoed a challenge that was sent after it, on a proved connection (`node/src/continuity/decisions.rs`).
Either the snapshot holds the decision, so that both lives share it, or only one life gets the echo. A follower's acknowledgement serves as well.
Entries are still sent at once. If the node is isolated first, they are lost as in a crash.
This assumes that every peer notices the restore. [Bug 265](265-one-peer-hides-a-restore.md) is what happens if one does not.

## Test
`node/tests/scenarios/restored_machines.rs` restores a leader and a candidate, each with and without the planted fault `WriteUnconfirmed`. That fault also fails the search `setback`
and a run in `model/tests/scenarios/restores.rs`.

## What did not work
The first fix dropped a leader's unacknowledged entries when its node lost its last proved connection. It missed a node that was killed before it noticed, and the
two histories. [restore-review.md](../restore-review.md#a-leader-that-decides-twice) has the other options.
