# 1273. A node that kept lost writes was removed without a warning, and then named for ever

## How it showed
An independent test of the replication core found it. It came with the fix of [bug 706](706-lost-writes-erased-in-silence.md), and was never released.
Such a node is drained and removed. `status` goes on advising a `node discard-lost-writes` that cannot work.

## Cause
The removal looked only at the chunks of which the node is a member. `status` read the last report of removed nodes too.

## Fix
`node remove` refuses a running node that keeps lost writes. One that is down cannot discard them and may be gone for good, so it can be removed. That leaves its disk as it is.
`status` names a removed node only while it runs again, when the discard works.

## Test
`the_keeper_of_lost_writes_is_removed_only_while_it_is_down_and_is_then_not_named` in `manager/tests/repair/lost_writes.rs`.
