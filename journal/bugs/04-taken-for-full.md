# 04. A node with room was taken for full

## How it showed
A follower missed a trim that was larger than its free space, and returned while the other follower was down. At 15% used, its node was
listed as full and its copy was cut short, which opened the way to bugs 02 and 03.

## Cause
The leader asked for room only to learn whether the rest of the copy would fit in the headroom. The amount included trimmed blocks, and any
unanswered demand for room is passed on to the follower as a refusal, after which it calls itself full.

The same mistake was made in catching a follower up from the log. The leader asked for eight times what was missing, to learn whether that was
a small part of the headroom.

## Fix
`Links::has_spare_room` asks without telling the peer anything, and both places use it. A copy counts only the blocks that hold data.
A follower that merely waits for credit is no longer marked full.

## Test
In `node/tests/scenarios/full_and_failed.rs`, `a_follower_that_missed_a_trim_larger_than_its_disk_is_not_taken_for_full` and
`a_follower_that_waits_for_credit_to_catch_up_from_the_log_is_not_taken_for_full`. Without the fix both end with "a node with room calls itself full".
