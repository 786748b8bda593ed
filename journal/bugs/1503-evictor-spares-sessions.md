# 1503. A takeover that was heard at once spared a session with no file open

## How it showed
In an independent test, such a worker was stopped on a host that was cut off, and ran on if the host was connected. 0.2.0 has it too.

## Cause
The sentinel and the evictor each had a search of their own, and the fix of [1162](1162-session-with-no-file-open.md) changed only one.

## Fix
Both use `mount/src/users.rs`.

## Cost
The evictor kills nobody until it has examined every process, or waited 1 s for the slow ones, since it knows a session by a writer and a parent that are alive.

## Test
`a_takeover_that_is_heard_at_once_kills_a_session_with_no_file_open` in `parvol/tests/mount/eviction.rs`.
