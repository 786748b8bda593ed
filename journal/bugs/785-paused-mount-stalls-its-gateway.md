# 785. Pausing a mount's own process stopped its I/O after two minutes

## How it showed
An independent test of the fixes to mounts found it. The fix of [bug 773](773-mount-misses-a-takeover.md) caused it, so no release has it.

## Cause
The gateway tells its mount of each check for a takeover. After 280 unread reports, its event loop blocked.

## Fix
It leaves that report out once the socket is a quarter full.

## Test
`an_hour_of_unread_checks_leaves_room_for_another_report` in `parvol/src/mount/gateway_process.rs`.
