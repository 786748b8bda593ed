# 2822. A rollback changed the bytes under a reader

## Who found it
Independent tests of the operator's tools and of the limits. For a reader that reaches no manager, the guarantees had it as a limit.

## How it showed
An export of what was about to be undone got the old bytes and then the snapshot's, with no error.

## Cause
Only the manager's list of readers kept a rollback away. That is in memory, and lacks any reader that is paused or cut off. [2823](2823-the-list-of-readers-has-gaps.md) has its other gaps.

## Fix
From level 4, the first round of a rollback also sends `FenceReaders`. The chunk keeps that epoch, and gives it with each answer to a reader. A reader knows the epoch in which it attached, and ends if the chunk's is later.
It reads that epoch before it asks for its grant, which is refused during a rollback. The layout comes after the grant, so its epoch could be that of a rollback which has just begun.

| Also considered | Why not |
|---|---|
| The request names the reader's epoch, and the node refuses it. | A reader that is cut off has not heard of level 4, and so could not send that. The node would need a further exchange to tell it from a new one. |
| The reader asks a manager whenever a chunk has a new owner. | It needs no stored field, but each takeover would stop the readers that reach no manager. |
| `Rollback` itself notes the epoch. | Replicas of 0.4.0 apply the same entry, and would differ. |

It costs one more entry for each chunk in a rollback, and up to 20 bytes in the chunk's state and 25 in a reader's answers. Below level 4 the old limit stays.

## Test
`a_reader_that_no_manager_knows_of_waits_until_it_has_ended_and_is_then_refused` in `node/tests/scenarios/rollbacks.rs`, which used to expect the snapshot's bytes. `a_reader_that_the_manager_has_not_heard_ends_and_a_later_one_is_served` in `parvol/tests/copies/rollbacks.rs`.
