# 137. A vouch was void during most of a move

## How it showed
In one simulator seed of 300, and in the audit's `quick-moves`. A live voter is being replaced, another voter dies, and the rest restart. The chunk waits for ever,
although its owner and a manager are up.

## Cause
Only one of the two live voters is in the target. It may have forgotten that the move ended, and then the dead voter and the newcomer would be a majority.
The vouch held only if the newcomer was too far behind to have been promoted, which is never so while the log is short or the move has yet to begin.

## Fix
Since [135](135-clone-beside-its-original.md), only the replicas that a vouch names count in its era. So the newcomer's answer stands for the second member of the target,
provided that the vouch names only three of the four. Any two pairs among three meet.

## Test
`two_serve_at_any_stage_of_a_move` in `model/tests/scenarios/restores.rs`. `one_vouch_does_not_let_two_pairs_elect` loses a write without the proviso.
