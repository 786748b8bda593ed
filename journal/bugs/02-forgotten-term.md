# 02. A forgotten term stopped a chunk for good

## How it showed
A follower was killed just after it had acknowledged a write. The other follower was incomplete, and it and the leader went through more
than eight terms. When the first follower returned, it could neither acknowledge nor apply the write that it held. With one flipped bit
on the leader, that block could never be read and every write to the chunk stalled. With the leader's disk lost, so was the chunk.

## Cause
Every replica forgot a term once it had released that term's entries itself. But an entry can be named only while the leader's lineage
recalls its term, and the incomplete replica had given up its own copy because the absent follower had stored one.

## Fix
Acks carry the applied prefix of the last urgent save. A leader forgets only terms that every member has applied that durably, and tells
its followers, which forget nothing else (`group/old_terms.rs`). An incomplete replica no longer needs to splice its old terms into a new lineage.

A lineage must stay small enough to save. Beyond 8,192 terms and no-ops, the leader also forgets what a majority of complete voters has durably
applied, once that is every sealed term ([bug 84](84-shortened-lineage.md)). Without such a majority it admits only changes of members, so the lineage stops growing and no needed term is ever forgotten.

## Test
`model/tests/scenarios/old_terms.rs`. Without the fix, `two_replicas_that_hold_every_entry_between_them_outlast_the_third` ends with "neither
serves", and `a_follower_that_returns_after_many_terms_keeps_the_second_copy` with an entry on one disk. The model now also destroys each disk
in turn and demands a read (`world/loss.rs`), and `make planted` shows that this catches the old rule.

## What did not work
- A member's applied prefix or base is not durable when it is reported, so neither will do.
- If only leaders forget, a lineage grows for ever while the lead changes hands, since each follower keeps the one that it was offered.
- Making requests wait whenever the lineage was overgrown and *any* voter was incomplete stalled groups with two sound replicas.
- Letting the terms go for a member that was rolled back beyond the incomplete replica's log. That replica then released the second copy of its entries.
