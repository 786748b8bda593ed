# 1548. Of two takeovers that wait through a change of manager, the earlier can win

## How it showed
The fix of [bug 807](807-an-earlier-waiting-takeover-wins.md) left it. Two takeovers wait for a volume's nodes, and the manager changes. The earlier may get the volume, and the later then fails. There is still only one owner.

## Cause
Their order was only in the manager's memory.

## Fix
It is in the record that [bug 1547](1547-restart-refused-after-a-new-manager.md)'s fix added, which is stored from level 2. A new manager gives each waiting takeover 5 s to ask again.

## Cost
One transaction for each takeover that must wait.

## Test
`a_new_manager_keeps_the_order_of_waiting_takeovers` in `manager/tests/volumes.rs`.
