# 885. A duplicate node with the same `advertise` address can stop the real one

**This bug is open.**

## How it showed
An independent test of the operator's commands found it in 0.2.0.
A second process has a running node's id and `advertise` address. On a copy of the disk it makes the real node exit, and two such copies stall a volume. On an empty disk both run.

## Cause
From reading the code: `refusal` in `cluster/claims.rs` takes an equal address for the same node, although the old process still reports.

## Fix
None yet. What could be tried: refuse a newcomer while the old process answers, whatever its address.

## Tests
`testing/cases/operator/duplicate-with-same-advertise.py` is expected to fail.
