# 2840. A leader handed over for balance into an election that waited for a voter

## How it showed
Fixed seed 224 of the simulator stalled. One node's disk hung, the operator trusted the two others, and a takeover was still unanswered 15 s later.

## Cause
Traced from every message of that chunk. The node with the hung disk had yet to store that its peers had started again, so it read none of their messages. It still answered probes, so it was not lost, and each roll call waited its full time.

| After the trust | |
|---|---|
| 5.3 s | A leader is elected, after 4 s for that voter. |
| 10.3 s | It applies the fence, after 5 s more. |
| 11.4 s | It hands over to the preferred leader, whose roll call begins from nothing. |
| 15 s | That one's 4 s are not over. The three terms that elected nobody were its candidacies and its rival's. |

The first two waits are what C8 costs. The third was the leader's own choice, and would have stopped a chunk that had long been serving too.

## Fix
A sound leader hands over for balance only while every voter is up or lost. It looks again twice a second, so a dead voter delays that by one probe.

| Option | Result |
|---|---|
| Ask only about voters that answer no pings, or that a roll call has waited for in vain | Built first. The new test failed, since there the voter answers pings and passes its path checks. |
| An election does without a voter that the last roll call did | Not built. A resumed candidate would remember that from its image, and not hear the only holder of a write. |
| No balance while any voter is down | Not built. Leaders would stay where a failure has put them until the repair has ended. |

**Cost.** The leaders of a chunk are not evened out while one of its nodes has a hung disk or a broken path. A drain and a slow leader still hand over, and can still meet that wait.

## Test
`a_leader_does_not_hand_over_for_balance_while_an_election_would_wait_for_a_voter` in `node/tests/scenarios/mute_voter.rs`, and the seed.
