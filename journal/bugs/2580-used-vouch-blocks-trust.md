# 2580. A vouch that had served long ago kept a node from being trusted in advance

It lost nothing, and no release has it.

## How it showed
The final independent record cut the power of four servers with `never_restored = true`, and left one off. One node was never trusted, and `status` said that its disk lacked acknowledged writes.
That was wrong, and a plain `node trust` ended the wait. It repeated in 3 runs of 3.

## Cause
The fix of [bug 2387](2387-trust-overrules-an-owner.md) withholds trust while an owner's vouch has elected nobody. The manager infers that from the chunk's floor, and from replicas whose term history is older than their period.
Here the floor was that of an old vouch. A partner had been trusted for another chunk, and had taken both replicas into a new period, so both had that mark.

## Fix
The mark counts only while a replica is in the floor's own period.
If a vouch does elect nobody, neither node is trusted, so only an operator or 16,384 failed elections can lead into a later period. The owner is then still a witness to the election.

## Test
The last case of `a_vouch_that_elects_nobody_outweighs_the_word_and_one_that_has_served_does_not` in `manager/tests/repair/standing_trust.rs`.
