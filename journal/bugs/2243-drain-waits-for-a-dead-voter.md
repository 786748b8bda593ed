# 2243. Beside a dead node, a drain and a repair waited for each other

## How it showed
Every node had restarted once. One died, and another was drained and restarted. Two of 16 chunks then stayed on two copies for as long as they were watched, and `status` said that they were being rebuilt.
No release had this. It came with the first fix of [bug 1986](1986-clone-of-a-learner.md).

## Cause
The learner's promotion waited for both voters that stay, of which one was dead. The manager did not replace that one while the move lasted.

## Fix
A promotion no longer waits for it. A learner's readmission ends with its target instead.

## Test
The simulator's seeds 50, 91 and 300 stalled too. On real processes, `drain_and_repair.py` in [the rig](../independent-checks-rig.patch) shows it at 2a97e106, and passes at ffd1f6fe.
