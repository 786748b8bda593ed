# 55. A reflinked store that could not be unshared started without its reserve

## How it showed
An independent review found it in the fix of bug 22. A store on XFS had a reflinked copy, and the file system had no room for both. Unsharing
filled the file system and failed, and the node started although a write to any block that was still shared would stop it.

## Cause
The error was ignored, because a full XFS also gives it for a file that shares nothing, and such a node must start.

## Fix
After that error the node reads the file's extent map. If any extent is still shared, it refuses to start and says why.

## Test
`a_reflinked_store_is_refused_without_room_and_with_room_outlasts_a_full_file_system` in `parvol/tests/disks/space_and_failure.rs`. Without the
fix the node started. The test also restarts a node that shares nothing on a full XFS.
