# 1301. A store in memory went unnoticed behind FUSE, a network, btrfs or an overlay

## How it showed
An independent reading of the manual found it among the limits that [177](177-store-in-memory.md) had left. Such a store acknowledged writes as durable.

## Cause
What could not be followed down to a device was taken to be durable.

## Fix
The rule of [56](56-no-space-on-copy-on-write.md): a directory must be on ext4 or XFS, whose device is followed, unless the operator allows another.

## What cannot be seen
A block device that a hypervisor or a remote target serves from memory gives the same answers to every read, write and flush as one that it serves from a disk, until it loses power. The second must be served.

## What is left
An independent test got a store accepted through a link, which is now followed, and on a loop device whose file lay on an overlay with a relative `upperdir`. That became bug [1468](1468-hidden-loop-file.md).

## Test
That of bug 56, on btrfs. The rule names no other file system.
