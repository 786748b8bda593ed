# 105. Followers spent their last room on entries beyond holes

## How it showed
Seeds 472517001514 and 472517013282 of the simulator, at 1f5ef15. The file systems of both followers filled while many writes were in flight.
The chunk then elected no leader that could serve, and answered nothing. This was the commonest way into [bug 76](76-two-full-followers.md).

## Cause
A file system takes back room that was reserved for the writes in flight. A follower dropped each entry that did not fit, and stored any later one
that did: its room varies from moment to moment, and entries that are sent again arrive in any order. So each follower came to hold
entries that the other lacked, and had no room for the other's. Neither could then win the merge that would have dropped the rest.

## Fix
Once its node has no more room for writes than it has promised (`Space::is_overcommitted`), a follower stores a write beyond a hole
only if its spare room would also fill the holes before it (`Group::would_leave_holes`). It takes the missing
entries to be as large as this one. To the protocol a dropped entry is a lost message, so safety is not affected.

On a node that is nearly full, a large write that overtakes many small ones can be dropped needlessly. It is sent again after four timeouts
at which the leader has nothing queued for that node.

## Test
`a_chunk_outlasts_the_file_systems_of_both_followers_filling_amid_many_writes` in `node/tests/scenarios/stalls.rs`. Without the fix, a read gets no answer.
Of 120 such runs, with other sizes and depths, 37 stalled before and none after. An independent review repeated that with the
rule as it is now: of about 200 runs, 27 stalled without it and none with it.

The model's hosts do not follow the rule. A wrong estimate can still leave any holes, so the model must go on reaching them.

## What did not work
- Applying the rule on every node. Writes of different sizes travel on different connections, so an empty store of 512 MiB dropped a write of 2 MiB
  that had overtaken some hundreds of small ones. An independent review found that. Its test is
  `a_follower_with_room_keeps_a_large_write_that_overtakes_many_small_ones`.
- Applying the rule only once the node has no room for writes left 1 of the 120 runs stalled.
- Counting the last quarter of the headroom as well left 3.
