# 982. With one node down, a paused gateway or a new manager can leave a chunk waiting

**This bug is open.**

## How it showed
It is what [bug 869](869-short-outage-ends-vouching.md) left, and bugs [285](285-slow-clock-taken-for-a-restore.md) and [390](390-first-cookie-with-an-old-time.md). One node is down, and a second is untrusted. Before the chunk has served again, one of these ends the owner's session:

- The gateway runs in the safe mode, and is paused for 2 s or more, within a gap of 5 s between two answers of the manager.
- Its clock or the manager's loses 1 s, as when a machine is frozen with its clock or the clock changes pace.
- The manager restarts, or another becomes active.

The chunk waits for the absent node or for `node trust`.

## Cause
Each looks like a restore. A gateway that is resumed from its memory, with its clock set right, sends what a paused one does. If B was restored with it and A is dead, a vouch for B and C loses a write ([bug 150](150-restored-gateway-vouches.md)).
A new manager cannot tell that its metadata is not old, so it may confirm an owner that has been fenced.

## Fix
A gateway with a [waiver](../waiver.md) keeps its session through a pause, since its machine would have signalled a resume. With [`never_restored`](../trust-in-advance.md) on the nodes, none of these needs an operator.

For the rest there is none. Each way to serve trades this stall for a wrong answer. Below, A is dead, B is untrusted, and C has run throughout.

| Tried | Result |
|---|---|
| The session outlasts a pause of the gateway, if both clocks agree (`hides_no_restore` without its test of `resumed_at`) | The chunk serves. But `a_restore_ends_it_if_a_new_query_was_answered_or_five_seconds_have_passed` fails: a restored gateway whose clock was set right keeps its session, which is bug 150 again. |
| A chunk stays armed under a new manager that names the same owner (the model's planted mistake `VouchUnarmed`) | The model finds two writers, in `nor_can_it_with_a_manager_that_has_forgotten_the_takeover`. |

No rule that uses only what these processes know can do better:

- **A pause.** In one run, the gateway and B are paused. In another, they are imaged, A and B acknowledge a write that C misses, and they are resumed with their clocks set right. The gateway, B, C and the manager end in the same state.
- **A new manager.** In one run, the manager is down for a while. In another, the owner and C are cut off from it for that time. A second owner takes over and writes to A and B, and then B's disk and the metadata are restored.
  All that is left is again in the same state, and C9 forbids a vouch. A takeover cannot wait to leave a trace on C, since it must work with one node down.

The first needs a sign from outside the image, which is what a waiver is. C8 excepts a restore that looks like a pause, so serving would break no promise, but it would give old data where the chunk waits today.
The second could be narrowed for a standby that has watched etcd without a break, if each owner also kept a session with it. That was not tried. It would not help with managers on the storage servers, where two absent servers are a majority of etcd and can have been restored too.

## Tests
`known_issue_a_gateway_that_was_paused_with_a_second_node_does_not_vouch` in `node/tests/scenarios/vouches.rs`.
