# 53. A refused clone kept the real node from leaving its clean-shutdown mark

## How it showed
A node was stopped, imaged and started again. The image was started by mistake, and refused. At its next clean shutdown the real node
could leave no mark, so after a reboot it had to catch up before it voted. That breaks C9.

## Cause
It came with the fix of [bug 7](07-late-requests.md), which takes a run for ended once a later one has asked for the mark. The clone asks before it is refused.

## Fix
A run whose heartbeat is accepted becomes the latest again. A late heartbeat cannot do that, since it must answer a challenge to change the record.

## Test
`a_clone_that_has_asked_for_the_mark_does_not_keep_the_node_from_leaving_one` in `manager/tests/late_requests`. Without the fix, the stopping node's request is refused.
