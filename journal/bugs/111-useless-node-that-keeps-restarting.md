# 111. A useless node that keeps restarting is never named or avoided

**This bug is open.** It loses nothing, and delays C13.

## How it showed
In an independent review of the fix for [bug 101](101-useless-node-is-not-named.md). A node reports, does no work, and restarts more often than every 10 s.
Its replicas are rebuilt elsewhere after `repair_wait`, or after 30 s if that is longer. But it never becomes `failing`, so new volumes, repairs and balancing
put replicas on it again. Each of those is replaced after the same wait, and a chunk that is moving there has no other repair meanwhile.

## Cause
A restart is how an operator says that a failing node has been mended. So each start clears the node's record, and it is not judged for 10 s.

## Fix
Not fixed. The manager would have to tell a restart that mends a node from one that does not. Stop such a node, or drain it.

## Test
`known_issue_a_useless_node_that_keeps_restarting_is_not_avoided` in `manager/tests/repair.rs` is expected to fail.
