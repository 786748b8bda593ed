# 28. A node that reported but was of no use was never named or replaced

## How it showed
A node's disk hung, or its data port was blocked. Its chunks stayed at two copies for ever, `node list` said `up`, and new volumes were placed
on it. Moves to it never ended, which also kept those chunks from being repaired after another loss, and `node remove` never returned.

## Cause
The manager judged a node only by whether its reports arrived.

## Fix
The judgement now rests on work done (`manager/src/cluster/stuck.rs`). Each leader reports the members that are out of sync, have room, and
have no copy that progresses or waits behind others that do. The manager times that across changes of leader.
- After 10 s, `status` names the node. If two leaders agree, or all its members are stuck, it is `failing`, raises an alert and is avoided.
- After `repair_wait`, the member is replaced like that of a dead node.
- A move to a failing or leaving node is called off at once.
- A failing node gets a trial every ten minutes, so it returns by itself after an outage of the network.

## Test
In `manager/tests/repair/failing_nodes.rs`: `a_node_that_reports_and_does_no_work_is_named_avoided_and_replaced` (without the fix the node is `Up`) and
`a_new_node_that_does_no_work_holds_up_no_repair_and_can_be_removed` (the cluster stays degraded).
`neither_slow_copies_nor_short_hangs_get_a_member_replaced` checks the other direction. On real processes:
`a_node_that_reports_and_that_nobody_can_call_is_replaced` in `parvol/tests/healing.rs`.

## What did not work
Two simpler rules were rejected on paper. Counting a node's own report of a stalled disk misses every fault of the network. Blaming a node for any
one stuck member would let one leader with a bad link take sound nodes out of placement.

## Found later
The simulator cut one link during a drain. A new member behind that link was stuck while its node was not failing, so its move kept one of the leader's
places for copies, and with `copies_per_node = 1` blocked its own replacement. A move whose new member is stuck no longer takes a place.
Without that, the drain in `a_move_across_a_cut_link_holds_up_no_other` (`sim/tests/scenarios/`) never ends.
