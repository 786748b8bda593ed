# Tests changed with the lapse of unused promises

| Test | Change | Why |
|---|---|---|
| `known_issue_a_peer_can_claim_all_of_a_nodes_free_space` | It is now `a_peer_cannot_keep_a_nodes_free_space_by_saying_that_it_has_reserved_it`, and must pass. Its claim, timing and assertion are the same. Three new scenarios share its body. | That part of [bug 89](../bugs/89-hostile-node.md) is fixed. |
