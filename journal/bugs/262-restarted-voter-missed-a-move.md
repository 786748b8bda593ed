# 262. No vouch named a restarted voter that had missed a whole move

## How it showed
In seed 10,004,381, a chunk stalled with its owner and the manager up. A voter was away while another was replaced, and the third died before it had caught up. Nothing was lost.

## Cause
An untrusted voter identified itself only once another voter *that its log names* had stored its trust id. Of those, one had been removed and the other was down.
The newcomer had stored that id, but the laggard could not know that it was a voter yet. If it was not, it would not keep the original of a clone from being readmitted ([135](135-clone-beside-its-original.md)).

## Fix
The owner decides, since it hears both. Each replica says which nodes have stored its trust id, and which voters it knows to be committed. The owner names an untrusted replica if
one of those voters knows it and is in every target, or if all the other named replicas know it and one of them is such a voter. That also closes [295](295-removed-voter-answers-for-a-clone.md).

| Rejected | Why |
|---|---|
| The laggard counts the voters of its assignment | The newest may still be a learner. The manager learns otherwise only from a leader. |
| The candidate checks that whoever met the clone is a voter | It may have been promoted after the original was readmitted. |

## Test
`a_restarted_voter_that_missed_a_whole_move_is_vouched_for` in `sim/tests/scenarios/`, and `a_newcomer_does_once_it_is_a_voter` in `model/tests/scenarios/clones.rs`.
