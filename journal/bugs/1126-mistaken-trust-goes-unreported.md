# 1126. After a mistaken trust, the replica that has the lost writes could go unreported

Fixed from level 3 on, and [bug 1463](1463-older-disk-not-compared.md)'s fix refuses most such trusts.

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

## Fix for a forgotten period
B has forgotten the earlier trust, and so has the metadata. Nothing in reach then knows which terms are unused. The tests found three outcomes, and the first had not been known.

| A returns with | Without the fix |
|---|---|
| the era of a forgotten *vouch* | A won, and B and C were mended. **The writes after the trust were lost,** and nothing was reported. |
| a higher term of a forgotten trust | A won, and B and C were named as the holders of lost writes. |
| a term that B and C have used too | A was resynced, and the loss went unreported. |

The first leader after a trust now adds a random id to its term history (`consensus/src/trusts.rs`). A sealed term history is in every later one, so a later one without its id is on another branch.
That is a [fork](../ending-a-fork.md) like any other: the replica that differs from both others is set aside, whatever its term. No order between the two trusts is needed, and none can be known.

| Option | Outcome |
|---|---|
| A random first term in the period | No new format, but only 12 bits, and A still wins if its term is higher. Judged on paper. |
| A period from the wall clock | An era has 64 periods, and a vouch must stay within its epoch's terms. Judged on paper. |
| A infers it from B's [position](../positions-of-disks.md) | It says nothing while A meets only C. Judged on paper. |
| **An id of 64 bits in the term history** | About 20 bytes for each of a chunk's last eight trusts, in its saved state, its offers and its comparisons. No write carries it. |

Two wrong guesses. An id tied to the first *term* of the period reports forks that are none, since that term may never be sealed, or may lose all its entries. So successors inherit it, and it takes the term of the first slot that is filled.
And a replica that was set aside never voted. A's return shows B to be an older copy, which needs the votes of all, so the chunk stayed down after `node discard-lost-writes`. Such a replica now votes as an empty disk would.

The chunk can wait from A's return until that command, as [beside any keeper of lost writes](1545-restart-beside-lost-writes.md). With B down, A and C wait for it, since either could be the later one.

## Tests
In `manager/tests/repair/lost_writes.rs`, two for case 1, and `periods.rs` beside it for case 2. In `node/tests/scenarios/mistaken_trust.rs`, each row above passes, and fails as described with the fault `NamelessTrusts`.
The model has no operator's trust, so this rule is not in it.
