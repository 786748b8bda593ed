# 2387. A trust overrules an owner that knows a disk to be old

**This bug is open.** It is left below level 3, and beside an owner that nobody hears.

## How it showed
An independent test restored a disk in spite of `never_restored = true`, from an image so late that only the owner knew. The other holder was down. The owner's vouch rightly elected nobody, and the manager then trusted both nodes.
The owner's reads waited, also after that holder had returned. Once the gateway was killed, the next owner read old data in 40 of 40 pages. That breaks C9.

## Cause
The manager took a vouch that had failed for one that was never made. And in the waived mode an election after a trust did not check what the owner was promised.
The safe mode does, since the owner is a witness to the term history. So does a candidate that has not heard the absent node since it started, because it waives nothing.

## Fix
The manager gives no trust of its own to a node that has a vouch under which nobody has been elected, and `status` gives that as evidence against the disk.

The first term history after a trust needs its witnesses in either mode. So the owner must agree, or a manager must say that it is gone, and what it has handed on counts too.
The two trusted replicas then took turns as candidates, and kept the returning third from standing for up to 24 s. So a candidate that times out while a better log wants to stand now sits out five timeouts, as after damage.

| Option | Result |
|---|---|
| No trust beside a living owner | It covers only the manager's, and brings back the waits of bug 982. |
| Hold the merged log against the owner's objection | It misses an owner that is busy only in other chunks, and ends with the connection. |
| Witnesses if an owner is connected | Built first, and it missed an owner that was idle or cut off. A rightful trust costs a round trip to the owner. If its host has died and left the connection open, the chunk waits for the next owner, or until a manager has missed it for 4 s. |
| **Witnesses after every trust** | It takes one condition less, and every dead owner costs that wait. So `nor_for_one_that_is_dead`, which demanded a leader in 1 s with no manager, now demands one in 5 s with a manager. |

## What is left
Below level 3 there are no witnesses, and an owner that [cannot vouch](982-no-vouch-after-a-pause-or-a-new-manager.md) is overruled. An owner that nobody hears counts as [gone](../impossible.md#8-an-owner-that-is-silent) at any level: on real processes, a reader got 12 old pages of 12 beside a paused one.
The same independent check timed rightful trusts in advance, once each: I/O was served 1.8 s after the restart beside an idle owner, and within 7.6 s beside a dead, paused or cut-off one, or none. It takes a word that is wrong, or [damage that leaves no mark](1462-damage-that-passes-for-torn.md).

## Test
`a_vouch_that_elects_nobody_outweighs_the_word_and_one_that_has_served_does_not` in `manager/tests/repair/standing_trust.rs`.
`node/tests/scenarios/trust_and_owner.rs`, and `a_trust_elects_nobody_without_what_a_connected_owner_was_promised` in the model, each of which loses the write with the fault `TrustOverrulesOwner`.
What is left is `known_issue_it_does_below_level_3`.
