# 157. Two kinds of move that no vouch covers

**This bug is open.**

## How it showed
In about one seed of 1,000, a moving chunk stalled with its owner and the manager up. One voter was down and another had restarted. Nothing is lost.

## Cause
- The manager changed the target again, and no leader logged that. A restarted voter may then have forgotten members that neither the logs nor the target name, so the voters refuse the vouch.
- The volume was resized just after the move began. The manager gives out no layout until the new size is confirmed, so the owner cannot ask the newcomer to identify itself.

[262](262-restarted-voter-missed-a-move.md) is a rarer stall of the same kind.

## What to do
Start the missing node, or run `parvol node trust --without` it.

## Test
The two `known_issue_` tests in `sim/tests/scenarios.rs`. In seeds, the operator ends these two waits, and the soak counts each.
