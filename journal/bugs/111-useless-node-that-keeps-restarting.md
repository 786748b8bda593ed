# 111. A useless node that kept restarting was never named or avoided

## How it showed
In an independent review of the fix for [bug 101](101-useless-node-is-not-named.md). A node reported, did no work, and restarted more often than every 10 s.
Its replicas were rebuilt elsewhere, but it never became `failing`, so new volumes, repairs and balancing put replicas on it again.
A node that restarted less often was named, and was given replicas again after each start.

## Cause
A restart is how an operator says that a failing node has been mended. So each start cleared the node's record, and it was not judged for 10 s.

## Fix
The manager counts the starts that did not help (`manager/src/cluster/stuck.rs`).
- A member that has stayed stuck through three starts counts against its node at once. A sound node's members catch up between its restarts, so they never get there.
- A start clears a failure only twice, unless the node works in between or gets a new disk. A node that is mended after that is `up` when its replicas
  catch up. If it has none left, it waits for its next trial, which comes within ten minutes.

The counts are kept in memory like the rest of the judgement, so a manager that takes over starts them again.

## Test
In `manager/tests/repair/failing_nodes.rs`, `a_useless_node_that_keeps_restarting_is_avoided` and `restarts_that_do_not_help_stop_clearing_a_useless_node`
fail without the fix. `rolling_restarts_make_no_sound_node_a_failing_one` and `a_node_that_restarts_did_not_help_returns_by_a_trial_or_with_a_new_disk`
check the other direction.
