# 1304. A chunk can stay without a leader beside a one-way cut during a move

**This bug is open.** It loses nothing.

## How it showed
The audit's part `mixed` met it once, on an overloaded machine. One node's calls to its peers were lost, and the manager was restarted.
A chunk was being moved, since another node had lost large packets until just before. A chunk that only the gateway's checks of health used had no leader for 20 s, until the cut ended.
`status` said in turn that it was changing leaders and that it was waiting for an election.

## Cause
Not traced. Bugs 1202 and 1271 were fixed since, and concern elections beside such faults. It also resembles [1275](1275-candidates-depose-each-other.md).

## Test
None yet, since it has not been reproduced.
