# 1161. A mount's lease causes needless waits

**This bug is open.**

## How it showed
In an independent test of the fix of [789](789-cut-off-host-answers-from-its-cache.md). After one takeover from a mount, every later takeover between NBD gateways waited 7 s.

## Cause and what could be tried
"(after a mount)" is always passed on. It could be dropped once that owner has served. But the name is part of an owner's identity, and no request tells a manager that an owner serves, so this needs a new request and a new record. That has not been built.

A takeover that wrongly skips the wait gives old data, so the owner's age is no substitute: it may have been paused before it had fenced every chunk.

Since 0.4.0 a takeover from a mount that has no cgroup and releases its volume on request waits for no lease, and passes none on.

The same test found [1507](1507-runuser-stays-stopped.md), which is fixed.

## Test
`known_issue_every_takeover_after_a_mount_waits` in `parvol/tests/mount/lease.rs`.
