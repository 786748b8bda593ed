# 102. Two voters that have just joined elect nobody after the third is lost

## How it showed
Seed 281312008408 of the simulator, at 1f5ef15. A chunk was moved three times within half a second, and a fourth move began. Its one remaining founder then lost
its disk, and the two new voters lost power. Both were later allowed to vote and had room, but no leader was elected in the 60 s that the simulator waits.
One survivor stored every entry and asked for a pre-vote. The other had a hole before all the changes of members, and never answered. This broke C7.

## Cause
The node dropped the pre-vote before the group saw it. Since bug [19a](19a-what-nodes-and-fenced-owners-may-do.md), a replica hears only the nodes that its log or its
target names, or that one of those confirms. The log of the voter that was behind named only the founders. Its target no longer named the other voter, which the
fourth move was to replace. Of the members that it could ask, one was lost and the other had never heard from the group. The manager knew of the leaving voter, but did
not tell the nodes. This is the form of bug [61](61-missed-move-or-resize.md) that had been predicted from the code.

The protocol was not at fault. A change of members needs only a majority, so one voter may be any number of moves behind, and it can still vote.

## Fix
An assignment also names the leaving members, and a replica hears every member that its last assignment named. The manager lists a member from before it is
made until it may be destroyed, so a replica that has current orders hears every voter, whatever its log holds. The replica saves that list with its copy of the
manager's record, which changes at the same moments, so it also has it after a restart with no manager.

The versions of the manager's API and of a node's saved state are now 3, and the store's is 5, so a node refuses a disk that an earlier version wrote.

## Test
- `node/tests/scenarios/missed_moves.rs`. Without the fix, both scenarios fail with "two sound voters do not serve".
- `every_member_is_told_of_a_leaving_one_until_the_move_ends` in `manager/tests/repair/interrupted_moves.rs`.
- `a_leaving_member_is_heard_until_the_manager_ends_the_move` in `node/tests/scenarios/hostile/peer.rs`.
- `a_store_that_holds_an_earlier_nodes_states_is_refused_and_left_alone` in `store/tests/store/garbage.rs`.
- The model's walks now try the loss of each disk during changes of members, which found bug [108](108-voter-promoted-twice.md). The model does not check senders.
  With the node's old check added to it as an experiment, and a trial every 300 turns, 15 of 1,000 walks stalled.

## What did not work
At first the store's version was not raised. An independent review found that a node then refused an earlier disk only after it had taken the
clean mark from the managers and written to the store, although the manual promised that nothing changes.
