# 2880. A resumed follower refused every resync

## Who found it
One of the model's 20,000 new walks with [pages](../wait-for-witnesses.md), seed 9000750418. The bug is older, and needs no page.

## How it showed
A follower stayed behind for ever, while its leader began one resync after another. The chunk served with two copies.

## Cause
A follower may apply a committed entry before it has synced it, and says so in its ack. It was then resumed, unnoticed, from before that entry. A comparison checks only what a follower has said is *stored*, so it found nothing.
The leader's record of what a follower has applied only rises. Once its log had moved on, it offered the changes since that slot, and the follower rightly refused them.

## Fix
A resync of a follower that has joined the term starts from the lesser of what it has applied and what it has stored. That copies a few more blocks at most.
Letting a later ack lower the record was rejected on paper: an ack that has been overtaken could then hide that a replica is log-only.

## Test
`a_follower_that_forgets_what_it_had_only_applied_is_resynced` in `model/tests/scenarios/witnesses.rs`. Without the fix its packets never end.
