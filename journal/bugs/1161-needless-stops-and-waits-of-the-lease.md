# 1161. A mount's lease causes needless waits

## How it showed
In an independent test of the fix of [789](789-cut-off-host-answers-from-its-cache.md). After one takeover from a mount, every later takeover between NBD gateways waited 7 s.

## Cause
"(after a mount)" was always passed on, since nothing told a manager that the owner with that name had waited the lease out.

## Fix
An owner's query now says whether it has begun to serve, which is also what allows it to release the volume. The manager keeps that in memory for the latest epoch, and shows it as `has_owner_served`. A takeover or a detach from such an owner neither waits nor passes the wait on.
The query comes each second, so a new manager learns it again. Without the word, as beside 0.4.0 or after an owner that died unheard, one more takeover waits. So it needs no level.

A stored kind of owner, with a stored flag for the lease, was the other design. While level 3 and the mounts of 0.4.0 read the owner's name, it would be a second copy of the same fact, and it would need this word from the owner too.

A takeover that wrongly skips the wait gives old data, so the owner's age is no substitute: it may have been paused before it had fenced every chunk.

Since 0.4.0 a takeover from a mount that has no cgroup and releases its volume on request waits for no lease, and passes none on.

The same test found [1507](1507-runuser-stays-stopped.md), which is fixed.

## Test
`nobody_waits_for_a_lease_that_a_successor_has_outlasted` and `so_does_one_that_is_replaced_while_it_waits_and_reports` in `parvol/tests/mount/lease.rs`.
