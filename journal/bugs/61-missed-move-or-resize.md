# 61. With no manager, a majority that has missed a move or a resize can stall

**This bug is open.**

## How it showed
Both forms break C12, lose nothing, and end when a manager or the absent member returns.
1. A replica is down while another member is replaced. It returns while no manager answers, and the only other old member is down.
   It and the new member are a majority, but it does not hear the new member.
2. The managers go down just after a resize, and no running replica of the volume's former last chunk has heard of it. Writes to the space that
   was added to that chunk wait.

Bug [102](102-no-leader-after-quick-moves.md) was the same stall while a manager answered. Its fix also covers a replica that was told of the move and
then restarted, so the first form now needs a replica that no manager has told. By the code, a manager that has rebuilt its metadata does not tell it either,
since it gives no orders for a chunk until a leader agrees with the record.

## Cause
Since bugs [19a](19a-what-nodes-and-fenced-owners-may-do.md) and [16](16-writes-past-the-end.md), a replica hears only nodes that it knows to
hold its chunk, and takes only writes that it knows to lie within the volume. Only a manager or another member can tell it more.

## Fix
The second form is nearly gone. A gateway hears of a growth only once a majority of the former last chunk has stored the size, as well as one of chunk 0 (`confirming_chunks` in `cluster/staleness.rs`).
The cost is that a growth waits while that chunk has no majority, and the volume cannot be attached meanwhile. Its confirmation can also take a second longer.
It remains if the growth adds no chunk and the manager changes before it is confirmed, since the records do not show such a growth. Asking that chunk at every change of manager would withhold more layouts in an outage.

The first form is not fixed. The new member and the gateway would have to carry a proof from the manager, such as a signed assignment and a signed size.
Believing them whenever nobody else can be asked would let any node read, during an outage, chunks that it does not hold.

## Test
In `node/tests/scenarios/hostile`: `known_issue_a_replica_that_has_missed_a_move_needs_a_manager_or_a_third_member_to_hear_the_new_one` and
`known_issue_a_majority_that_has_missed_a_resize_needs_a_manager_to_write_the_added_space`.
The fix has `a_gateway_hears_of_growth_only_after_the_chunk_at_the_old_end` in `manager/tests/volumes.rs`.
