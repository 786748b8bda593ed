# 83. A gateway keeps a leader in place for a node that is gone

## How it showed
A gateway had asked for another leader, and the old one was then replaced for good. The gateway went on dialling it, and the chunk never went to its preferred leader.

## Cause
The gateway repeats its request every 10 s until the old leader passes a path check, which a node that is gone never does.

## Fix
It stops once the layout no longer names that node for the chunk.

## Test
`a_leader_is_asked_to_stay_only_while_the_one_that_it_replaced_holds_the_chunk` in `client/tests/volume/failover.rs`. Without the fix: "it still asks".
