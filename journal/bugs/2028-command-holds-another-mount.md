# 2028. The command of one mount held up the takeover or the stop of another

## How it showed
Mounts are private, as in a container or without systemd. Volume a is mounted, with no cgroup, on a directory that existed. Then `parvol mount b DIR -- COMMAND` starts. A takeover of a waits until b stops, although nothing uses a.

## Cause
The command's mount namespace begins with a copy of every mount. An unmount reaches that copy only if the mount above it is shared. A mount that has made its mount point gets rid of copies by removing it.
The copy cannot be left out, since a command may use two volumes.

## The fix
Once its file system has no users, a mount unmounts its copy in the namespace of each command that it can see. Other containers' copies are left alone, since those may have been given on purpose.

## Test
`testing/cases/clients/command-holds-another-mount.py`.
