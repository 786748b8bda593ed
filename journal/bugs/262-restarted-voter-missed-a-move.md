# 262. No vouch names a restarted voter that has missed a whole move

**This bug is open.**

## How it showed
In seed 10,004,381, a chunk stalled with its owner and the manager up. A voter was away while another was replaced, and the third died before it had caught up. Nothing is lost.

## Cause
An untrusted voter identifies itself only once another voter *that its log names* has stored its trust id. Of those, one has been removed and the other is down.

## Why it is not fixed
The newcomer has stored that id, but the laggard cannot know that it is a voter yet. If it is not, it would not keep the original of a clone from being readmitted
([135](135-clone-beside-its-original.md)). Two earlier changes of this kind gave stale reads ([240](240-repeated-vouch-elects-two-pairs.md), [241](241-vouched-clone-outlives-a-readmission.md)), so this one needs the model first.

## What to do
Start the missing node, or run `parvol node trust --without` it.

## Test
`known_issue_no_vouch_names_a_restarted_voter_that_missed_a_whole_move` in `sim/tests/scenarios.rs`. Seeds do not excuse it.
