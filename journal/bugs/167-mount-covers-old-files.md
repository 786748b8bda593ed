# 167. A mount covered the files in its mount point

## How it showed
In bug 166, the old copy of the database lay under the mount. Whenever the volume was not mounted, the database started on that copy without an error.

## Cause
Like mount(8), the command accepted any directory.

## Fix
It refuses a directory that holds anything, and names the files. It looks before it takes the volume, and again just before it mounts, since a database may have started there while it waited for the cluster.

## Test
`a_directory_that_holds_files_is_refused` and `files_that_appear_while_it_starts_are_not_covered` in `parvol/tests/mount/start.rs`. Both mounted before the fix.
