# 115. An incomplete leader of four voters waited for suspects that it could not clear

## How it showed
An independent review ran the model's walks with far more changes of members than usual. In one of 3,600, all four voters of a moving chunk were up and
none served, which breaks C7. The leader was incomplete. The other voter that was to stay was a suspect, and so was the newcomer, which needed a copy.
The leaving voter was sound and complete. Nothing was lost.

## Cause
The seal needed one of the suspects. Neither could be cleared until the newcomer had joined, and an incomplete leader sends no copy. Such a leader gives way if it
cannot seal its term or has no successor, but it counted a suspect towards the seal. With three voters that did no harm, since it then had no successor either.
With four, the leaving voter was a possible successor, so the leader stayed.

## Fix
While a voter is behind, an incomplete leader does not count on a suspect for its seal. Nothing changes for a group of three voters.

## Test
`a_log_only_leader_of_four_voters_gives_way_when_its_seal_needs_an_untrusted_replica` in `model/tests/scenarios/full.rs`. Without the fix, it fails with
"no leader serves with all four voters up".
