# 99. A suspect leader that cannot copy to a voter keeps the lead

**This bug is open.** It breaks C7.

## How it showed
Seed 472517008196 of the simulator. A node comes back from a power loss as a suspect, its links lose large packets, and it wins an election.
One follower is current. The other was away and needs a copy, which fails. Both are sound and could serve without the leader, but the chunk
answers nothing for the 60 s that the simulator waits. No disk is full.

## Cause
This much is in the trace. The leader needs both followers, since it is a suspect, and never starts to serve. It finds that its path to the
lagging follower is down, and stays leader. The current follower still hears it, so the lagging one polls in vain.

The rest is from reading the code, and no experiment has confirmed it. The leader counts itself and the current follower as a majority in reach
(`reaches_quorum` in `consensus/src/group/election.rs`), so it does not step down. It cannot hand over, since only a leader that serves does that,
and the watchdog makes a leader resign only if it has entries that it cannot apply (`holds_up_sound_voters`). This one has applied them all.

## Fix
Not fixed. The chunk is unavailable, and the simulator saw no wrong answer. Repairing the leader's network should end the stall, and so should
stopping that node, which leaves two sound voters. Neither was tried on this seed.

## Test
`known_issue_a_suspect_leader_that_cannot_copy_to_a_voter_keeps_the_lead` in `sim/tests/seeds.rs` plays the seed and is expected to fail.
