# 2160. A killed mount's cgroups were thawed before its file system was shut down

## How it showed
By reading, while [2024](2024-remade-cgroup-runs-unfrozen.md) was narrowed. A host is cut off and taken over, and its mount is killed. A service that starts in the next moment can read old data from the page cache.

## Cause
The guard thawed each cgroup as soon as it was empty, and the sentinel shut the file system down meanwhile. Nothing ordered the two.

## Fix
The sentinel holds a pipe open until it has done. The guard kills at once, and waits for that pipe's end before it thaws.

## Test
`the_cgroup_of_a_killed_mount_stays_frozen_until_the_file_system_is_shut_down` in `parvol/tests/mount/cgroups.rs`.
