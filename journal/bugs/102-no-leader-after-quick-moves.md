# 102. Two voters that have just joined elect nobody after the third is lost

**This bug is open.** It breaks C7, and no way out of the stall is known.

## How it showed
Seed 281312008408 of the simulator, at 1f5ef15. A chunk was moved three times within half a second. Its one remaining founder then lost its disk, and the two
new voters lost power. Both were later allowed to vote and had room, but no leader was elected in the 60 s that the simulator waits.

## Cause
It is not known. One survivor stores every entry, and has applied all but the removal of the previous voter and what follows it. The other stores the changes of
members but none of the writes, and has applied none of the changes. The first asks for a pre-vote, and the second does not back it. The removed voter has been destroyed.

## Fix
Not fixed. Keep both surviving disks, since one has all the data, and keep the attachment running.

## Test
`known_issue_two_voters_that_have_just_joined_elect_nobody_after_the_third_is_lost` in `sim/tests/seeds.rs` replays the seed.
