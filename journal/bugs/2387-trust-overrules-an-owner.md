# 2387. A trust overrules an owner that knows a disk to be old

**This bug is open.** It is fixed where the owner can vouch within 3 s.

## How it showed
An independent test restored a disk in spite of `never_restored = true`, from an image so late that only the owner knew. The other holder was down. The owner's vouch rightly elected nobody, and the manager then trusted both nodes.
The owner's reads waited, also after that holder had returned. Once the gateway was killed, the next owner read old data in 40 of 40 pages. That breaks C9.

## Cause
The manager took a vouch that had failed for one that was never made. And an election after a trust does not check what the owner was promised.

## Fix
The manager gives no trust of its own to a node that has a vouch under which nobody has been elected, and `status` gives that as evidence against the disk.

## What is left
An owner that lives and [cannot vouch](982-no-vouch-after-a-pause-or-a-new-manager.md), or takes over 3 s to. The operator's own `node trust` does the same. It takes a word that is wrong, or [damage that leaves no mark](1462-damage-that-passes-for-torn.md).

Giving no trust beside a living owner would close it for the manager, and bring back the waits of bug 982. The better fix is for a candidate in a trust's period to hold its merged log against a connected owner's objection. Neither was built.

## Test
`a_vouch_that_elects_nobody_outweighs_the_word_and_one_that_has_served_does_not` in `manager/tests/repair/standing_trust.rs`, and `known_issue_a_mistaken_trust_overrules_an_owner_that_cannot_vouch` in `node/tests/scenarios/vouches.rs`.
