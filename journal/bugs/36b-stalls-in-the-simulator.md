# 36b. Stalls in the simulator

## How it showed
`make soak` failed 5 of 10,000 seeds on 161ab0e, and [space-in-the-protocol.md](../space-in-the-protocol.md#what-still-stalls) listed
more. Every one was a stall beside a full node. Each cause was read from the stuck group's state, on the commit where its seed replays.

## Cause
| | Seed | Cause |
|---|---|---|
| 1 | 484423002615 | A full leader was cut off from one follower. It handed over only if both followers had given it room, although the one that it reached could have led the other. |
| 2 | 484423001993 | What a replica knew of its peers' copies was saved only with a checkpoint, and a leader did not say when its own last write had finished. After a power loss the new leader believed that the full follower held the only second copy of 27 entries, and could not cut its copy short. |
| 3 | 484423007177 | The same belief, because followers were told nothing of each other. The old leader's disk had stalled, and it came back behind and full. |
| 4 | 383810002706 | A learner had no room for the cross-chunk write in its copy's checkpoint. That write was then aborted, and the copy went on asking for its room. |
| 5 | a new one | A lost voter's replacement was lost as it was promoted, beside a full follower. The manager took two of four voters for no majority, and the group removed a voter only if a complete follower stayed. The data stayed on one disk. |
| 6 | a new one | Writes went on without a full follower while the other one was still writing an entry that the full one had. The other then died. |
| 7 | a new one | A short trim that only waited for its predecessor was cancelled for a later trim, which waited for a stalled write. This came with the fix of bug 33. |
| 8 | 484423005181 | The full follower really holds the only second copy of a write, and has no room for what it has missed. The third voter is down. |
| 9 | 383810002387 | Both followers have no room at all, and each holds entries that the other lacks. |

383810008916 is the forgotten term of bug 2, and the recovery that keeps a removed voter is bug 35.
In 484423002985 both followers were incomplete, and one kept its log for the other until it had no room for more trims. The rule of bug 3
no longer lets the second become incomplete. It waits for room instead, which is a stated limit, so this has no test of its own.

## Fix
1. A full leader also hands over if the voter that it lacks is out of its reach.
2. A group is not at rest until its followers have heard how far the leader has synced, and each replica has saved what it knows.
3. A leader names a voter that is ahead of its own disk.
4. A paused copy starts again if only its cross-chunk write is left, and that has been resolved.
5. The manager counts four voters as the group does. The group goes back to the old three once the next learner has caught up.
6. No write outruns a follower's spare room until the others have synced all that it holds.
7. A short trim is cancelled only for a trim that waits for no read, and covers all that it does wait for.

**8 and 9 are not fixed** (bugs [75](75-full-follower-with-the-second-copy.md) and [76](76-two-full-followers.md)).
Going on would leave an acknowledged write on one disk. The chunk waits for room, or in 8 for the absent node.
2, 3 and 6 were ways into 8. The others need a follower that is away, or loses room that it had promised.

After a stall that it excuses, the simulator no longer deletes the volume. It gives every node room, and demands every answer and every byte.

## Test
Each of these failed without its fix, because a request got no answer or no leader served.

| | Test | In |
|---|---|---|
| 1 | `a_full_leader_hands_over_although_it_reaches_only_one_follower` | `node/tests/scenarios/stalls.rs` |
| 2 | `a_follower_learns_and_saves_what_its_leader_synced_last` | `model/tests/scenarios/two_copies.rs` |
| 3 | `a_follower_learns_what_the_other_one_holds_while_their_leader_lags` | the same |
| 4 | `a_copy_does_not_wait_for_room_for_a_cross_chunk_write_that_has_since_been_aborted` | `node/tests/scenarios/stalls.rs` |
| 5 | `a_replacement_that_is_lost_as_it_is_promoted_is_replaced_beside_a_full_follower` | `sim/tests/scenarios/` |
| 6 | `writes_do_not_outrun_a_full_follower_that_holds_the_only_second_copy_of_one` | `model/tests/scenarios/two_copies.rs` |
| 7 | `a_short_trim_is_not_cancelled_for_a_trim_that_waits_for_a_stalled_write` | `client/tests/volume/full.rs` |
| 8, 9 | expected to fail | `model/tests/scenarios/known_issues.rs` |

The partial failures are the tests `chunks_serve_and_are_repaired_...` in `sim/tests/seeds.rs`. On 161ab0e they failed as follows.

| Failure | Plans | A request waited over 17 s | No third copy in a minute |
|---|---|---|---|
| A disk whose reads hang | 16 | 13 | 3 |
| A hung disk | 16 | 3 | 10 |
| A link that drops large packets | 16 | 13 | 1 |
| A blocked port | 16 | 0 | 12 |
| A one-way cut during a move | 16 | 0 | 4 |
| Saturated disks | 8 | 6 | 2 |
