# 268. A restored leader ignored the follower that held what it had forgotten

## How it showed
While bugs [265](265-one-peer-hides-a-restore.md) and [266](266-nodes-restored-together.md) were being reproduced. After such a restore the owner's reads got no answer, with all three replicas up (C7).
The obvious remedy was to attach again. The new owner then read old data, also 10 s after the restore.

## Cause
The leader dropped an acknowledgement of slots beyond its last as malformed. So it went on leading, and refused the owner because it lacked an answered command.

## Fix
Only a term's leader fills its slots, so a trusted follower that says this shows a restore. The leader steps down and is untrusted, under a new incarnation. Stepping down alone would
let it elect again with the voter that also lacks the write. This narrows 265 and 266 and does not close them, since the leader may fill a slot before the acknowledgement arrives.

## What did not work
The first version believed any follower. An independent review trusted an old disk with `parvol node trust`, and let the third replica restart. It deposed the leader with the history
that the operator had given up, and the owner stalled. By reading, it still can if it was only cut off, and stayed trusted.

## Test
`the_owner_is_served_again_once_the_replica_that_holds_its_write_is_heard` in `node/tests/scenarios/roll_calls.rs`.
