# 99. A suspect leader that cannot copy to a voter keeps the lead

## How it showed
Seed 472517008196 of the simulator. A node comes back from a power loss as a suspect, its links lose large packets, and it wins an election.
One follower is current. The other was away and needs a copy, which fails. Both are sound and could serve without the leader, but the chunk
answers nothing for the 60 s that the simulator waits. No disk is full.

## Cause
The leader needs both followers, since it is a suspect, and never starts to serve. The current follower still hears it, so the lagging one polls in vain.
The watchdog made a leader resign only if it had entries that it could not apply, and only if both followers were up and needed no copy.

## Fix
The watchdog now covers any leader that does not serve, has entries that it cannot apply, or has no majority that takes its log. A voter that is behind or stalled
counts as able to do without it, and so does a silent one if the leader serves nothing (`node/src/health/watchdog.rs`). The leader stays while a copy to a voter
moves or waits for room, and while a peer is busy. A busy peer is no reason for a suspect that lacks a path to a voter.

A leader with a slow disk is more careful ([bug 118](118-slow-leader-gives-way-to-a-stalled-voter.md)). Over a very slow link a copy may not end, with or
without this fix ([bug 130](130-copy-over-a-slow-link.md)). A leader that needs that copy, since the third voter is dead, now resigns and is elected again as often as every 8 s.

On busy disks, a leader still stayed if its fault passed the path check, which was [bug 109](109-unfound-fault-beside-busy-disks.md).

## Test
`node/tests/scenarios/giving_way.rs` strikes a suspect leader with four faults of the network, also on saturated disks, and a sound leader beside a voter that needs a copy.
Without the fix, the leader stayed each time. `a_leader_that_waits_for_a_long_copy_stays` shows that a slow copy changes no leader.
