# 1860. A replica with lost writes was destroyed if no leader had reported the trust

## How it showed
A review of a changed test found it. A is down, B and C are trusted by mistake and serve, and a vouch begins a new era before their leader's next report arrives.
A is replaced and returns. The manager destroys its replica, the last holder of the lost writes, as in the first case of [bug 1126](1126-mistaken-trust-goes-unreported.md).
That bug's test had shown this, until its leader was changed to report the trust's period first.

## Cause
The manager learned of a trust only from a leader's term. It had stored the operator's word, but that ends with the node's next restart, which is what leads to a vouch.

## Fix
At level 2 a node's record keeps the revision of its last trust, from the same decision as the word. The first floor that one of its chunks gets afterwards counts as that trust's period (`cluster/periods.rs`).

Writing the trust into each chunk's record was rejected, since a node can have more chunks than a transaction has changes. `trusted_at` could not be reused: a discard sets it too, so each discard could have called for another.

## Cost
A few bytes in the record of a node that has been trusted. A chunk that did not need the trust counts it all the same, once. A replica that misses that chunk's next vouch and is replaced then waits for `node discard-lost-writes`.

## What remains
Nothing. A recovery rebuilds the nodes' records without that revision, but the chunk's record now [has the period before the word](../positions-of-disks.md#periods).

## Tests
The two that name this bug in `manager/tests/repair/lost_writes.rs`. Both fail without the fix. It has not been shown on real processes.
