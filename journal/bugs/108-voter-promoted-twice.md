# 108. A voter that was promoted twice could lose a write, or elect nobody

## How it showed
After bug [102](102-no-leader-after-quick-moves.md), the model's walks were made to try the loss of each disk, in a blackout, just after steps of a change of members.
In one of 17,000 walks, two sound voters of three elected nobody, which breaks C7. A scenario written from that walk then showed that the same state can
lose an acknowledged write, which breaks C1.

Both need a newcomer that is promoted, sent back to learning because the target has changed, and promoted again. It must then restart from a
checkpoint that is older than its removal from the voters.

## Cause
A voter that holds its own removal, and has not applied it, stands and votes as if its log ended just before that entry. The code stopped at the *first* such removal,
although later entries had made the replica a voter again. So it stood by old members, of whom too few were left. It also voted for a candidate whose log was
shorter than its own by several changes of members. That candidate's majority need not meet the present one, so its merge could drop committed entries.

## Fix
The rule applies only if the removal is the last change in the replica's prefix. A change is made only once the one before it is committed, so any earlier
removal is not in doubt.

## Test
`model/tests/scenarios/demotion.rs`. Without the fix, one scenario fails with "two of the three voters elect nobody", and the other with a violation of C1.
