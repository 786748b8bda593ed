# 36a. Five of the model's walks failed

## How it showed
About one in 10,000 of the walks that are short of space failed, all beyond the range that `make prove` runs.

## Cause
| Seed | Cause |
|---|---|
| 1,000,056,771 | A real fault: a follower was cut short while it held entries that its acks could not name (bugs 02 and 03). |
| 1,000,024,324 | A fault of the model. Healing broke each copy just before the leader's timeout, so the leader had never heard its follower and never withdrew. |
| 1,000,068,815 | A fault of the model. Its copies never asked `copy_may_use_headroom`, so that function was not checked at all. |
| 1,000,033,791 and 1,000,041,054 | A real stall. One voter holds the only copy of an entry that its own lineage keeps, and that copy is damaged, so it cannot be elected. The voter with the longest prefix has no room for the entries that the third would supply. |

The excuse for the limits of C11 also hid losses. It ended a run without asking for the data, and passed chunks in which two rolled-back
replicas had been cut short in turn.

## Fix
The first three pass. Healing delivers packets before each timeout, and the model's copies use the headroom as the node's do.
A run that reaches a limit is now given room, and must then pass every check. A suspect is no longer cut short unless both other voters hold all that it skips.

**The last two are not fixed** ([bug 77](77-damaged-entry-beside-a-full-candidate.md)), and the model does not excuse them. The chunk waits until the full node has room, and loses nothing. To end
the stall, a candidate would have to drop an entry that an earlier merge has kept, which the argument for safety does not allow.

## Test
In `model/tests/scenarios/full.rs`, `a_copy_that_cannot_be_cut_short_finishes_in_the_headroom` fails if `copy_may_use_headroom` says no, and the
walks of `make test` must reach such a copy. `known_issue_a_damaged_entry_beside_a_full_candidate_stalls_the_election` is expected to fail, and
`an_election_that_waits_for_room_loses_nothing` shows the way out.
