# 157. Two kinds of move that no vouch covered

## How it showed
In about one seed of 1,000, a moving chunk stalled with its owner and the manager up. One voter was down and another had restarted. Nothing was lost. The soak excused it.

## Cause
- The manager changed the target again, and no leader logged that. A restarted voter may then have forgotten members that neither the logs nor the target name, so the voters refused the vouch.
- The volume was resized just after the move began. The manager gave out no layout until the new size was confirmed, so the owner could not ask the newcomer to identify itself.

## Fix
- The manager remembers a moving chunk's last four targets, and the vouch carries them. The candidate starts from its last committed members. It needs two named voters that every target keeps,
  or the answers of all but one of the replicas that any of them wants. With one target that is the old rule (`group/forgotten_moves.rs`).
- Until a growth is confirmed, the manager gives out the present layout at the last confirmed size.

Neither is stored. An owner vouches only for a chunk that has served under the present manager.

## What was rejected
| Option | Why not |
|---|---|
| Any two voters may elect, since the floor shuts the others out | Restored metadata forgets the floor, and the next owner then reads old data. The model's scenarios show that. |
| No new target until a leader has logged the last | The move before can still be half done, with its end forgotten. |
| The manager allows each promotion | A move would no longer end without a manager. |

## What still waits
A voter that stays is dead, *and* a newcomer is dead or has lost its disk. Those two would be a majority after a move that the others have forgotten, and nobody is left to say otherwise.
The old test of the first kind changed the target by wiping the newcomer, and so was of this case.

## Test
`a_vouch_holds_although_the_target_has_changed_again` and `a_resize_does_not_keep_the_newcomer_from_the_owner` in `sim/tests/scenarios/`. In the model, `two_serve_although_the_target_has_changed_again`,
`nor_does_one_whose_first_successor_is_not_asked`, and the searches `vouching-redirected` and `vouching-taken-back`. Seeds no longer excuse either kind.
