# 1126. After a mistaken trust, the replica that has the lost writes can go unreported

**This bug is open.** Its first case is fixed, and [bug 1463](1463-older-disk-not-compared.md)'s fix refuses most such trusts.

## How it showed
The pages of bugs 282 and [706](706-lost-writes-erased-in-silence.md) listed both cases, and tests now reproduce them. A and B acknowledge writes, B's disk is restored, A is down, and the operator trusts B and C by mistake.
A should keep the writes when it returns, and `status` should say so.

1. A was replaced meanwhile. Its replica was destroyed.
2. B has also forgotten an earlier trust, whose period the metadata lacks. A's log passes for a [fork](../ending-a-fork.md), and is resynced without a word. If no comparison shows that, A keeps other blocks than B and C, or the chunk stalls.

## Cause
A finds out from the term history that a leader offers it. In case 1 no leader does. In case 2 both trusts began the same period, within which A takes it for granted that nothing was dropped.

## Fix for case 1
At level 2 the manager keeps a replaced replica whose term is below the period of the chunk's last trust, until `node discard-lost-writes`. `status` names it. A trust in its node [leaves it out](1981-advised-trust-is-refused.md).
The first fix read that period from the floor, which a later vouch hid. The chunk's record now stores it ([bug 1612](1612-earlier-discard-covers-a-later-loss.md)).
A trust that no leader reported counts too ([bug 1860](1860-trust-that-no-leader-reported.md)), and so does one whose period the replica has [only entered](1982-floor-hides-a-missed-trust.md).
The cost is one more command after a trust that was right, if the absent machine returns after its repair.

## Fix for case 2
The manager [stores a trust's period before the word](../positions-of-disks.md#periods), and a recovery finds it. B's second trust also needs `--accept-loss` if anything in reach has heard from B since its backup.

## What remains
B has forgotten the earlier trust, and so has the metadata: it was restored, or recovered without any node that had the chunk's record since.

## Tests
In `manager/tests/repair/lost_writes.rs`, two for case 1, and `periods.rs` beside it for case 2. The `known_issue_` test in `node/tests/scenarios/mistaken_trust.rs` fails only after it has seen the replicas converge, and a plain test demands that at level 1.
At level 2 that chunk serves, but never comes to rest. That has not been traced.
