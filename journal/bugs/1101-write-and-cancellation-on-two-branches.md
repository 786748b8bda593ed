# 1101. A write on one branch of a fork passes for its cancellation on the other

**This bug is fixed from level 3 on.** With [witnesses](../witnesses.md) one resume forks no log, and their hash chain tells a write from its cancellation. The test is `nor_a_write_and_its_cancellation` in `model/tests/scenarios/witnesses.rs`. The rest of this page is about 0.3.0.

## How it showed
The model's first walks through forks found it. One life of a leader takes a write, and the other its cancellation. If both entries are released, nobody sees the fork, and the replicas differ.
Otherwise either version prevails, whichever was answered. So a write that nobody waited for can appear after it was read as absent, or vanish, or land in only one of two chunks.
A gateway cancels only a write that has been refused for half a second, so it takes such a stall and an unnoticed resume at once.

## Cause
Both versions have one number and one fingerprint, and replicas compare only those.

## What would fix it
A comparison could carry the cancelled numbers. Nothing says which version was answered, so the chunk would then have to wait as in [1100](1100-fork-of-released-entries.md). That was not built.

## Test
`known_issue_a_write_and_its_cancellation_on_two_branches_leave_replicas_that_differ` in `model/tests/scenarios/forks.rs`. The walks cancel nothing once the image is taken.
