# 1501. An open that waited for the lease got old data after `umount --lazy`

## How it showed
In an independent test: a mount was cut off and taken over, a reader waited in `open`, the file system was unmounted lazily, and the network returned.

## Cause
A waiting open has no descriptor, so the evictor found no way into the file system to shut it down. The sentinel's end then granted the open.

## Fix
At a loss, the evictor refuses the opens that wait. fanotify gives it their files, through which it shuts the file system down. The mount does the same before it opens the gate, in case the evictor has failed.

## Cost
Such an open fails with `EPERM`, where it failed with `EIO`.

## Test
`a_waiting_open_fails_although_nothing_else_leads_to_the_file_system` in `parvol/tests/mount/eviction.rs`.
