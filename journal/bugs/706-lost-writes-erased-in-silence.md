# 706. A replica that returned with lost writes was erased in silence

## How it showed
A review of the documented limits found it. A and B acknowledge writes while C is down. B's disk is rolled back, A is down, and the operator trusts B and C by mistake.
A returned with the last copy of those writes, and was overwritten. Health and `volume verify` then said ok, so nobody could learn of the loss.

## Cause
A replica treated every entry that an election had dropped alike. After an owner's vouch such an entry was never answered. After the operator's trust it may have been.

## Fix
A replica looks for an entry that it has *surely* applied, that the offered term history *surely* drops, and after which the next period is an operator's (`group/lost_writes.rs`).
If there is one, it saves a mark, and refuses a mend or a reset. The manager does not destroy it, even once it is replaced. `status`, the dashboard's events and the node's log name it.
`parvol node discard-lost-writes` ends that. The mark needs level 2.

Keeping every replica that diverges after a trust was rejected. A plain crash leaves a replica in doubt too, and a correct trust would then raise a false alarm.

## Cost
The chunk has two replicas until the operator acts, or another node takes that one's place. A takeover waits up to 5 s for the kept replica meanwhile.
Another node's restart then needs an owner's vouch or `node trust`, as beside a node that is down ([bug 1272](1272-advice-destroys-the-last-copy.md)).

## What it cannot see
- A follower that stored the writes, and was never told that they were committed, has the same disk as one whose leader died before its own sync.
- A replica that was replaced before it returned is offered no term history, and is destroyed.

No command yet reads a volume from the kept replica while the chunk serves.

## Test
`it_keeps_what_was_lost_until_the_operator_discards_that` in `node/tests/scenarios/mistaken_trust.rs`, and `manager/tests/repair/lost_writes.rs`.
