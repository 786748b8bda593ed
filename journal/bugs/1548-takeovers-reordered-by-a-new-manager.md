# 1548. Of two takeovers that wait through a change of manager, the earlier can win

**This bug is open.**

## How it showed
The fix of [bug 807](807-an-earlier-waiting-takeover-wins.md) left it. Two takeovers wait for a volume's nodes, and the manager changes. The earlier may get the volume, and the later then fails. There is still only one owner.

## Cause
Their order is only in the manager's memory. Storing it, or sending how long each has waited, needs a new record or parameter. Neither was tried.

## Test
`known_issue_a_new_manager_forgets_the_order_of_waiting_takeovers` in `crates/control/manager/tests/volumes.rs`.
