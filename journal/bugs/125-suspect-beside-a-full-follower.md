# 125. An untrusted replica is not readmitted beside a full follower that lacks undecided writes

**This bug is open.** It remains only where no owner can vouch, and then breaks C7 and C11.

## How it showed
Seed 431507029232 of the simulator, at 1d5d7ec. All three voters are up, and the chunk answers nothing for the 60 s that the simulator waits.
The leader and one follower store the whole log, but that follower is untrusted. The other follower is full and log-only. It lacks the last
16 entries, which hold 808 KiB, and its node has 608 KiB to spare. The simulator saw no wrong answer.

## Cause
The leader needs one follower to seal its term. The full one cannot join that term, because it has no room for the undecided writes, as in
[bug 88](88-headroom-used-up.md). The untrusted replica does not count until it is readmitted, and it is readmitted only when every other voter has joined the term.
An experiment confirmed this: without that last condition, the seed passes and the test below gets its answer. The full follower need not be log-only.

In that seed, the follower was full only because it had missed trims. That was [bug 127](127-missed-trims-before-a-seal.md), and the seed passes with its fix.

## Fix
It is fixed for a volume that is attached and has a manager: the owner [vouches](../restored-disks.md), and the replica is readmitted as soon as it has joined.
It is also fixed where the full node has its [standby room](../standby-room.md) ([bug 1180](1180-long-writes-outrun-a-full-node.md)).
Otherwise the stall remains, and any restart can begin it. Nothing is lost, and the chunk goes on when the full node is given room.
`parvol node trust` ends the stall too, but it is right only if that disk was not restored from a copy.

## Test
In `node/tests/scenarios/untrusted_and_full.rs`, `the_owner_ends_the_stall_beside_a_full_follower_that_lacks_undecided_writes` fails if vouches are ignored.
`known_issue_without_a_vouch_a_replica_is_not_readmitted_beside_a_full_follower_that_lacks_undecided_writes` shows what is left.
Three tests beside it end that stall, by a trim of another chunk, by a larger capacity and by trust, and read the writes back.

## What did not work
- Readmitting the untrusted replica once the full voter has confirmed the term, without waiting for it to join. This loses acknowledged writes. The untrusted replica may have
  forgotten a vote for a candidate that is not among the leader's voters, and a voter that has not joined can still elect that candidate.
  `a_voter_that_has_not_joined_can_complete_an_election_with_a_forgotten_vote` in `model/tests/scenarios/clearing.rs` fails with that change.
- Doing so only if no such candidate can exist. That is plain only for a chunk that has never moved, so the stall would remain for others. It was not built.
- Dropping the undecided writes. The untrusted replica may have acknowledged them, and the old leader may then have answered them.
