# 03. Cutting a copy short left an acknowledged write on one disk

## How it showed
In the model's count of copies, each time with a follower that had no room, a second replica away, and a race.

| Way | What the leader wrongly believed |
|---|---|
| Two of four voters were cut short one right after the other. | The first was still complete. |
| A follower's acks left out entries of a forgotten term. | It held less than it did. |
| A late ack from before a restart replaced a newer one. | The same. |
| A joining follower had applied entries that it had not synced. | They were a second copy. |
| A voter was elected with its own removal in the merge. | Its own disk was one of the two copies. |
| One follower had a damaged entry, so both were behind, and each was cut short on the strength of the other. | Both were still complete. |
| A rolled-back follower was cut short, and then cleared without the blocks that it had forgotten. | It held no more than it said. |

## Cause
The leader alone decided what a follower could destroy, from a picture of the replicas that could be late, partial or not durable.

## Fix
The rule has two halves now (`group/redundancy.rs`, and the tables in [protocol.md](../../docs/internals/protocol.md#space)). The leader sends the slot through
which a majority *without* the follower has durably reported everything. That one phrase covers four voters and a leader that is no voter.
The follower refuses if it would give up anything after that slot, counting damaged entries, and counting every slot if it is a suspect.
Its acks then name the slot that it kept, so the leader goes on with a whole copy and does not ask again in vain.

## Test
`model/tests/scenarios/two_copies.rs`, from `what_a_joining_follower_has_applied_but_not_synced_is_no_second_copy` on. Without the fix they end with
"is applied, and durable only on hosts [0]", or with both followers incomplete. The walks with one small disk try the loss of each disk.

## What did not work
- Leaving damaged entries out of what a follower holds kept the sixth way open.
- Cutting a suspect short on saved evidence about a silent voter. That voter had been rolled back and cut short itself, under another leader.
