# 550. A log waits while its leader rereads the backlog of a failed follower

## How it showed
`a_log_does_not_wait_for_a_slower_follower_that_fails_and_the_flood_only_briefly` allows the log 200 ms, and saw 203 when [pages began to share challenges](../cost-of-peers.md).
It passed again after unrelated changes. Without shared challenges, and with its warm-up longer by up to 5 s, three of six runs saw 203 to 218 ms. So any change of timing can make it fail.
The flood alone keeps that log waiting for under 100 ms as a rule, and [at times for 180](../changed-tests-0.4/backlog-reads.md). Nothing is lost.

## Cause
A flood keeps a slower follower 4 MiB behind. If that follower's disk hangs or it is cut off, it acknowledges nothing, yet the leader's queue to it is empty.
After about 120 ms `resend_if_stuck` takes the entries for lost, and the leader reads all of them from its log at once: 97 entries of 64 KiB within half a second.
The scenario's disks take 20 MiB a second, and the log now needs the leader's own write, which waits behind those reads.
`GroupLinks::reserve` bounds such reads to 1 MiB only once the disk has kept an operation waiting for 100 ms.

## Fix
After a timeout the leader sends only the first missing entry, and the others once that is stored. Every fifth time it sends them all, since a full follower may have room only for later ones.
That costs a follower which has lost several entries one more round trip.

## Test
`a_log_does_not_wait_for_reads_of_the_backlog_of_a_follower_that_has_failed` in `node/tests/scenarios/slower_followers.rs`, which was the expected failure.
