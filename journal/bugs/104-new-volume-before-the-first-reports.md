# 104. The simulator asked for a volume before rebooted nodes had reported

## How it showed
Seed 549420004611, at 38e49f3, failed with "a new volume was refused". Two of three nodes had been shut down and started again, 0.15 s and 0.04 s
earlier. The fault was the test's, not parvol's.

## Cause
A node that has been shut down counts as down until its next process reports, which takes up to 0.4 s or more in that plan. A new chunk needs two
nodes that are up, so the manager was right to refuse.

## Fix
If the manager counts fewer than two nodes as up, the simulator first waits until it counts two, or until every node that runs has reported.
A refusal after that fails the seed as before.

## Test
`a_volume_is_replaced_just_after_two_of_three_nodes_were_rebooted` in `sim/tests/scenarios/`.
