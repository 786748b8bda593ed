# 1703. In the simulator, about 1 seed in 440 stalls after several faults at once

**This bug is open.** It loses nothing.

## How it showed
The simulator failed 11 of about 4,850 new seeds in the [final check](../final-check-of-0.3.md). `parvol-sim replay SEED` shows each on 8406554b.

| Seed | The stall |
|---|---|
| 2692861001147 | One node is out of descriptors, so it votes but stores nothing. Another has restarted, and the manager is stopped. The third wins every 6 s and commits nothing, since a readmission needs every voter. It ends with the faults. |
| 3388142000242 | A chunk is being moved, one voter is down, the others are untrusted, and the manager has restarted. An attach is refused, with a message that wrongly says that two replicas were not heard. |
| 3388142000417 | The log forks after two nodes and a gateway are resumed from images of their memory. A takeover still waits when the faults have ended. `status` names the fork and a remedy. |
| 2692861001521 | Two such resumes leave two of a gateway's connections dead. A change of leader starts its 7 s again, so the answer takes 10.2 s. |
| 2692861002435, 2692861002856, 2692861003117 | They recover by themselves, 1 to 15 s late. Not traced. |
| 2692861001987, 3388142000594 | Full disks beside a broken node. Not traced. |
| 2692861002651, 2692861003311 | Requests wait beside a broken node. Not traced. |

On 085a9b93, 1 of 947 new seeds stalled, as in the fourth row.

On e1912917, 3 of 600 new seeds stalled, and none gave a wrong answer. Seed 2494231000133 waited in vain for "three copies while a node fails in part". A trace shows that to be [bug 1303](1303-rebuild-beside-fast-disks.md), which has its own expected failure.
The other two are [bug 2463](2463-readers-wait-after-healing.md).

Fixed seed 266 stalled while [pledges](../pledges.md) moved its timing, as on 8b827557. One node's disk hangs, and the operator trusts the two others. The first connects but answers no roll call, so the elections wait 4 s until it is lost,
and a takeover then waits 5 s more. That is just over the bound of 10 s. It passes without them, which only hides that kind.

Fixed seed 224 met those two waits and then a third, which was [bug 2840](2840-balance-beside-a-mute-voter.md).

## Fix
The dead connections of the fourth row are [fixed](2386-dead-connections-in-turn.md), and so is [seed 2692861002651](2385-vouch-waits-for-a-broken-leader.md).

The other ten seeds no longer stall, but changes of timing may only have hidden their kinds. The first row's still shows in a directed scenario. The voter without descriptors would have to learn the restarted one's trust id,
and its entries, by way of the third. That was not tried.

## Test
`known_issue_a_restart_beside_a_node_without_descriptors_needs_a_manager` in `node/tests/scenarios/vouches.rs`. It replaces a test that expected one of six seeds to stall, and that any change of timing could break.
