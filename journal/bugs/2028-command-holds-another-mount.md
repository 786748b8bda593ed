# 2028. The command of one mount can hold up the takeover or the stop of another

Open.

## How it shows
Mounts are private, as in a container or without systemd. Volume a is mounted, with no cgroup, on a directory that existed. Then `parvol mount b DIR -- COMMAND` starts. A takeover of a waits until b stops, although nothing uses a.

## Cause
The command's mount namespace begins with a copy of every mount. An unmount reaches that copy only if the mount above it is shared. A mount that has made its mount point gets rid of copies by removing it.
The copy cannot be left out, since a command may use two volumes.

## What to do
Let `parvol mount` make the mount point, or run `mount --make-rshared /` before the mounts.

## A likely fix
Once a mount has no users, let it unmount its copies in other mount namespaces. That has not been tried.

## Test
`testing/cases/clients/command-holds-another-mount.py`, which is expected to fail.
