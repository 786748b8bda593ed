# 35. A recovered record never healed, a restart under old metadata cost a vote, and nodes stayed with the wrong manager

## How it showed
1. After a recovery from a node that had missed the orders for a move, a chunk stayed degraded for ever with every node up.
2. While the manager knew that its metadata was old, a clean restart made a node a suspect. With another node down, the volume stalled.
3. With one manager on other metadata in their list, nodes never returned to the real one once it had restarted.

## Cause
1. The recovery made up a target from that node's log. It named a voter that the group had since removed, which repair looked for only in the
   newest member; or it gave a live voter no disk, so that it counted as lost.
2. The stopping node was told "no mark", gave up its witness, and then had its mark refused.
3. Any answer but 503 made that manager the first to be asked.

## Fix
1. Repair replaces any member that the group has refused, and a recovered member is given the disk that reports it.
2. A stopping node says so, and the request fails if its mark would not be kept, also during a recovery. The node then keeps its witness.
3. A manager answers 421 when the caller may belong to another cluster, and the caller goes on to the next one.

## Test
1. `a_removed_voter_that_a_recovery_names_is_replaced` and `a_voter_whose_disk_a_recovery_did_not_know_is_not_taken_for_lost`
   (`manager/tests/repair/recoveries.rs`) ended with the chunk degraded.
2. `a_clean_restart_under_old_metadata_keeps_the_nodes_vote` (`parvol/tests/metadata.rs`): the read never returned.
   `a_clean_restart_during_a_recovery_keeps_the_nodes_vote` does the same during a recovery.
3. `a_node_passes_over_a_manager_of_another_cluster` (`manager/tests/stores.rs`): the heartbeat was rejected.
   `a_caller_waits_for_its_own_manager_beside_one_of_another_cluster` covers a first attempt that fails.
