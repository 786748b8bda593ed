# 825. After a reload, two threads wrote to one disk

## How it showed
An independent test of the store found it. One path to a disk hung, and the operator reloaded the server with another. When the first path recovered, the old thread finished its stop and overwrote the new one's journal. An acknowledged write was gone after the next restart.

## Cause
The lock that guards a disk with two names let its own process through. That was harmless until a server could leave a hung thread behind.

## Fix
The lock makes no exception. The cost is that the second path cannot be used until the old thread has ended.

## Tests
`a_disk_that_a_hung_thread_still_has_is_refused_under_another_name` in `parvol/tests/disks/servers.rs`.
