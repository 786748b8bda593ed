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

### The end of an era
An era has 64 periods, so the 64th trust began the next era, in the period that marks a vouch. The trusted disks then elected without witnesses, and a scenario lost the write.
Their trust also got no id, and a replica that returned with lost writes would have taken them for unanswered ones. And a voter that had run on became untrusted, as on entering any era, so `node trust` had to be repeated.

Only a vouch now starts an era. A trust skips that period, and a replica that steps from an era's last four periods into the next stays trusted. A vouch leaps that much further, so it keeps its margin of half an era.

The need for witnesses had been a field, set at each poll in an operator's period, since it must outlast a later vouch. It now follows from the terms: the first term history of *any* period needs them.
So an election on a vouch costs one more round trip in the waived mode, to an owner that has just spoken.

| Option | Result |
|---|---|
| Only skip the vouch's period | The other voter still becomes untrusted. |
| Only have witnesses in every period | That too, and the trust still passes for a vouch everywhere else. |
| Longer eras | Stored terms would change their meaning, and the end would still come. |

## What is left
Below level 3 there are no witnesses, and an owner that [cannot vouch](982-no-vouch-after-a-pause-or-a-new-manager.md) is overruled. An owner that nobody hears counts as [gone](../impossible.md#8-an-owner-that-is-silent) at any level: on real processes, a reader got 12 old pages of 12 beside a paused one.
The same independent check timed rightful trusts in advance, once each: I/O was served 1.8 s after the restart beside an idle owner, and within 7.6 s beside a dead, paused or cut-off one, or none. It takes a word that is wrong, or [damage that leaves no mark](1462-damage-that-passes-for-torn.md).

### An attempt for a stopped process
A stopped process keeps its connections, so a candidate could refuse a manager's stand-in while the owner has one to it ([2387-connected-owner.patch](2387-connected-owner.patch)). Four seeds of each case, with a reader and with a takeover:

| The owner | Without the patch | With it |
|---|---|---|
| has asked the two since the restart, and is then paused | The write is kept, since its objection stands. | The same. |
| was paused before that | The write is lost. | The same. Its only connection was to the leader, which is the absent node. |
| has lost its host, and the trust is right | The chunk serves. | It had no leader after 120 s, since nothing closes that connection. |

So it gained nothing, and was not kept. To gain something, every owner would have to keep a connection to every node or to the manager, and they would have to ask its kernel for signs of life.
That would still miss a paused machine and a cut link, and a standby's takeover would lose the write all the same.

### Why no more can be done

| Case | What holds | Why not more |
|---|---|---|
| While the owner is paused | Its knowledge is in its memory alone. | In the twin its host died with the other holder, the trust is right, and C9 demands service. A stopped process still holds its connections, but a paused machine or a cut link does not, and a hung gateway would then block its own takeover. Handing each answer on before it is given would put a manager into every write (C12). |
| Once it wakes | It is never served by a log that lacks its writes. Its first request makes the leader refuse readers and fences too. In the waived mode an idle owner made none, since its session outlasts a pause. So the manager now has it check every chunk for which it has stood in, and a new manager begins a session, which checks them all. | Reads before that request are the first case. So is a takeover that has ended meanwhile: the new owner's writes have been answered, and C5 forbids going back. |
| Below level 3 | The owner is never served by such a log, and one that can vouch stops the manager's trust. | Asking the owner takes messages that a gateway of 0.3.0 does not know (C20). Without them, a node cannot tell an idle owner from none. |

## Test
`a_vouch_that_elects_nobody_outweighs_the_word_and_one_that_has_served_does_not` in `manager/tests/repair/standing_trust.rs`.
`node/tests/scenarios/trust_and_owner.rs`, and `the_first_election_of_a_period_needs_its_witnesses_even_if_they_are_waived` in the model, each of which loses the write with the fault `TrustOverrulesOwner`.
The end of an era has two scenarios there, and `a_vouch_leaps_and_a_trust_does_not` in `types/src/vouch.rs`.
The owner that wakes has one, and `an_owner_that_was_taken_for_gone_checks_the_chunks_that_went_on_without_it` in `manager/tests/owners.rs`.
What is left is `known_issue_one_that_was_paused_before_that_is` and `known_issue_it_does_below_level_3`.
