# 241. A clone that was vouched for kept its vote after its original had been readmitted

## How it showed
An independent review read it in the fix of [135](135-clone-beside-its-original.md), and played it with the shipping node.

1. A is down. The owner vouches for C and a clone of B, so only C knows the clone's trust id.
2. The clone is cut off from C, but keeps some other peer. B's original starts again, and so does A. Both are readmitted.
3. C and the original take a write that A misses, and then die.
4. A meets the clone for the first time, and takes it for the latest copy. Both are trusted, and the next owner reads old data from them.

The two copies must have one address, or A must learn the clone's address late. The model could not show it, since it erases the original when either copy stops.

## Cause
A copy votes only once every other voter has stored its trust id, so that all of them refuse it when a later copy has come. A vouched copy is exempt, and nothing made up for that.

## Fix
A pong names the latest trust id of the caller's disk that the caller has not named. If the caller never ran under it, it belongs to another copy. The caller then announces it to all its peers as
*displaced*, and takes no `Readmit` until every voter has stored that. If it wins by the votes of all instead, the announcement precedes its new term on each connection. A plain restart sends nothing more.

At first a run named at most two such ids, which was [too few](283-clone-that-had-run-before.md).

## What did not work
These were judged on paper.

- Reopening a node's replicas whenever a peer finds that it has missed a run. Each peer that returned would cost a restored node all its votes again.
- Starting a new era whenever a peer finds that. Every restore would then make sound replicas untrusted.

## Test
`a_clone_that_was_vouched_for_does_not_vote_once_its_original_has_been_readmitted` in `node/tests/scenarios/clones.rs` gets an answer without the fix, from two replicas that lack the write.
