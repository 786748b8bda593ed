# 2804. A node whose disk was not mounted made a new store on the root file system

## How it showed
A review of the documents found that only the advice to leave the mount point to root prevented it. The manual mounts disks with `nofail`, so a slow one is enough.
The node passed for one with a new disk, its replicas were rebuilt, and they could fill the root file system.

## Cause
An empty directory is how a new node begins.

## Fix
`node run` and `node format` make no store beneath a mount point that fstab lists and that is not mounted. They ask `findmnt`, and only when there is no store yet.
A file system that something else mounts still needs the advice.

Remembering where each store was lost: a replaced disk is empty too, and should need no further step.

## Test
`no_store_is_made_beneath_a_file_system_that_is_not_mounted`.
