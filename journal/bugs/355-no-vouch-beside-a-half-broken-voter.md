# 355. No vouch was made beside a voter that could take no new connection

## How it showed
The simulator's seed 297, once the fix of [383](383-resync-leaves-a-forked-write.md) had changed its timing. During a move a chunk had four voters. One had run out of
descriptors, and another had restarted and was untrusted. The other two elected each other in turn, and committed nothing (C7).

## Cause
This is from the rules and the final state, since the owner does not log why it makes no vouch. During a move, an untrusted replica is named only if a voter that stays has stored its trust id, or all the others that are named have.
The broken voter still answered the owner on an old connection, but could not hear from the restarted one. So the untrusted replica was left out, and a vouch could not help.
Leaving voters out in turn ([294](294-vouch-for-four-beside-a-damaged-candidate.md)) did not begin, because there always was a leader.

## Fix
If a vouch for all that answered could not help, each trusted replica is left out in turn. To the protocol, that is a replica whose identity was lost on the way.

## Tests
`a_voter_that_cannot_learn_of_an_untrusted_one_is_left_out` in `types/src/vouch.rs`, which was written with the fix. Seed 297 failed before it. With it the run is the same until the stall, which a vouch then ends.
