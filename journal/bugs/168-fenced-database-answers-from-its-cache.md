# 168. A fenced database went on answering from its cache

## How it showed
Another host took a volume over and set a balance to 0. The old PostgreSQL went on answering 100.

## Cause
A fence refuses requests to the volume, and a query that is served from memory makes none. The mount only logged the fence.

## Fix
The mount shuts the file system down, and kills the processes that have its files open for writing. [losing-a-mount.md](../losing-a-mount.md) has the design.

## Test
`parvol/tests/mount/loss.rs`. Before the fix no writer ended. Without the shutdown, `a_fenced_mount_that_waits_kills_nothing_and_serves_nothing_from_the_page_cache` reads the old data.
