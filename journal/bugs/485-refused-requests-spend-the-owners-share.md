# 485. Refused requests spent the owner's share of the disk

## How it showed
An independent review found it by reading. In a scenario, a fenced owner sent 8,000 short writes a second, and its successor's log had ten times its p99 beside a reading neighbour (C24).
A read-only credential could have done the same (C22).

## Cause
The scheduler charged a request to its volume's owner before anything had checked who sent it. The writes used up the urgent budget, so the real log no longer counted as one.

## Fix
A request that its credential may not make, or whose epoch is fenced, is not charged.

## Test
`a_fenced_owner_does_not_spend_its_successors_urgent_budget` in `node/tests/scenarios/sharing.rs`. The credential's half has no test.
