# 869. With one node down, a network outage of 3 s needs an operator

## How it showed
An independent test of the cluster under stress found it in 0.2.0.
One node is down, and all packets are lost for 3 s. The chunks of an attached volume stay without a leader.

## Cause
Any failed query ended the owner's session, and so did 5 s without one. A new session can vouch for a chunk only after its leader has answered, and there was none.

## Fix
Each of the two rules caught a restore, so each has a replacement that an outage does not trip.

| Was | Is |
|---|---|
| A token is shown once. | It is repeated with a nonce that was drawn when it was first shown, and the manager answers as before. A restored owner draws another nonce. A late copy changes nothing. |
| 5 s without a query end the session ([bug 150](150-restored-gateway-vouches.md)). | Each reply has the manager's clock. After such a gap the session goes on if the owner was never held up for 2 s, and neither clock has lost 1 s against the other, in the gap or before it. |

The owner compares the clocks, and not the manager, since a query that waited at a busy manager would look like lost time. Repeating the token with no nonce would pass an owner that was restored after one exchange.
The query has a call of its own. With a manager or a gateway of 0.2.0, the old rules apply.

## What it costs
A manager that is paused is now outlasted. So is one that is resumed from its memory with its clock set right, if it had answered neither this owner nor a node that still runs since the image.
Nothing tells the two apart, and C8 excepts that restore. Before, it went unnoticed only within 5 s.

A pause of the gateway itself, and a change of manager, still end the session: [bug 982](982-no-vouch-after-a-pause-or-a-new-manager.md).

## Tests
The model takes a session as given, and its rules for a vouch are unchanged. `client/src/manager_session/tests.rs` runs both real sides through every order of seven losses, delays and outages,
and restores either side after every order of six. That found a hole in the first version: a manager that was restored after a repeat knew the token, and its clock had run backwards unnoticed.
Also `an_outage_of_the_whole_network_beside_a_dead_node_needs_no_operator` in `node/tests/scenarios/vouches.rs`, and `testing/cases/stress/short-outage-ends-vouching.py`.
