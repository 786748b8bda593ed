# 335. The empty disk that a drain depended on could be drained too

## How it showed
By reading, in a check of `node drain --host`. With three servers of two disks and few chunks, draining a whole server could be accepted and then wait for ever.

## Cause
A drain is refused if the other nodes could not keep three copies apart, but that was not asked of a node that held nothing. The server's first disk was
accepted because its second still served. The second was accepted because no replica had yet been moved to it.

## Fix
An empty node is asked too, if it still serves and any other is draining. The command then sets the first disk back, as after any refusal.

## Test
`the_empty_disk_that_a_drain_depends_on_cannot_be_drained_too`, in `manager/tests/guards.rs`, fails without the fix.
