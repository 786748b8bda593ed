# 200. A vouch was void between two moves

## How it showed
The audit's `quick-moves` still stalled after the fix of [137](137-no-vouch-during-a-move.md). One move had ended, the manager had set the next target, a voter died, and the others crashed.
The chunk waited for ever, although its owner and a manager were up. A loop over just that step stalled in 4 of 55 rounds, each time on the same condition.

## Cause
A vouch for the next target held only if the candidate had *applied* the end of the last move. A replica saves what it has applied only now and then,
so after a crash that entry was in its log and no longer applied.

## Fix
The entry may also be pending, if the change before it is of the same generation and the next target has a new replica.
That earlier change is committed, since each waits for the one before. A target changes one voter, so this one takes nobody back,
and a leader that had dropped the entry could not have removed either voter that stays.

Saving every applied change of members was rejected: the manager sets the next target as soon as the leader has applied one, which is before the followers have.

## Test
`two_serve_although_a_crash_has_unapplied_their_last_move` in `model/tests/scenarios/restores.rs`. The test after it holds the case that must still wait.
