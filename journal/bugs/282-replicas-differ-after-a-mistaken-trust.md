# 282. Replicas differed for good after the operator had trusted an old disk

## How it showed
The documents gave it as a limit, and a scenario then reproduced it. A and B take writes that C misses. B's disk is restored, A is down, and the operator trusts B and C. Those writes are lost,
which was the operator's choice. But A then rejoined with them in its blocks and without the writes that had taken their slots, so a read's answer depended on who led.
If A had the higher term, the later writes were lost instead. That breaks C5.

## Cause
A replica checks that a term history keeps what it has applied only if that is of a later era, since only a vouch was thought to drop committed entries. The operator's word started none.

## Fix
Eras are divided into periods of 2^14 terms, and the check is made across periods. A replica that takes the operator's word first enters a new one. That outranks the elections that
it has forgotten, and A finds that it has diverged, drops its blocks and is sent them anew. After a trust that was right, A finds nothing, and catches up from the log.

A restored disk may have forgotten an earlier trust too, and would start the same period again. So the manager raises a chunk's floor to the period of its leader, and the floor arrives before the word.

| Rejected, on paper | Why |
|---|---|
| The word starts an era | Every other replica would become untrusted, and the owner could pick the same era for a vouch. |
| Check in every term, but only for certain divergence | The two sides can use the same terms, and A can outrank the others. |
| Replace the absent replicas after every trust | A copy of a whole node, although the operator is nearly always right. |

## What it costs
Each trust forces an election in the groups where it changes anything. After 32 to 64 of them for one chunk with no vouch between, a period starts an era, and the command may be needed twice.

## What remains
These add to the operator's mistake, and were not tested. If the old disk has also forgotten a whole change of members, the old members and the new can each be a majority.
A period can be started twice if the metadata has lost the floor, or the manager never heard from that leader.

## Test
`node/tests/scenarios/mistaken_trust.rs`, whose replicas differ with the planted fault `TrustInSamePeriod`, and `a_chunks_floor_follows_the_period_of_its_leader` in `manager/tests/set_backs.rs`.
