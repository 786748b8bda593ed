# 144. A resync started again whenever its follower was reopened, or the owner vouched

## How it showed
A follower that was paused for 2.5 s lost all progress of its resync. A resync whose leader paused for 1 s in every 5 s never ended. This is [bug 29](29-copy-starts-again.md) again.

## Cause
Reopening a replica dropped the follower's record of the pass. A vouch starts a new term, which dropped the leader's.

## Fix
Both records now survive: the follower's until its process ends, and the leader's until another replica leads. A follower that is reopened may have been restored with its
memory, and would then lack pieces that it had acknowledged. So each acknowledgement counts the pieces of its pass, and the leader resumes only if the follower has reached the last count that it saw.

## Test
`a_copy_keeps_its_progress_through_pauses_and_cuts` and `a_copy_ends_although_the_preferred_leader_keeps_pausing` in `node/tests/scenarios/interrupted_copies.rs`.
`a_resync_sends_again_what_a_restored_follower_had_acknowledged` in `restored_machines.rs` fails without the count.
