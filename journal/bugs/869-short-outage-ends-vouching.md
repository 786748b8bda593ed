# 869. With one node down, a network outage of 3 s needs an operator

**This bug is open.**

## How it showed
An independent test of the cluster under stress found it in 0.2.0.
One node is down, and all packets are lost for 3 s. The chunks of an attached volume stay without a leader.

## Cause
From reading the code: any failed query ends the owner's session (`manager_session.rs`). A new session can vouch for a chunk only after its leader has answered, and there is none.

## Fix
None yet. What could be tried: repeat a failed query within the same session.

## Tests
`testing/cases/stress/short-outage-ends-vouching.py` is expected to fail.
