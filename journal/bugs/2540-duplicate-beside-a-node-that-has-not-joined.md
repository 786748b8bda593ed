# 2540. A duplicate node was accepted beside an original that had joined no cluster yet

## How it showed
The test of [bug 1064](1064-twin-without-a-manager.md) failed once under load, and was changed so that its original holds data first. That hid this case.
A node runs on a new disk and has yet to reach a manager. A second process with its id and `advertise` address starts, and takes its place. Peers that call the address still reach the first.

## Cause
A node that had no cluster hung up on every caller, so the duplicate's ping to its own address got no answer.

## Fix
Such a node answers a caller that has its own id. Under TLS that caller must still prove the id. The node holds no replica and stores nothing for the call.

## Test
`so_is_one_beside_an_original_that_has_joined_no_cluster_yet` in `parvol/tests/disks/copies.rs`. It failed without the fix.
