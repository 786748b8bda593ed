# 1804. A takeover of btrfs hangs while a busy mount of it on the same host is cut off

**This bug is open.** It loses nothing.

## How it showed
An independent test cut a busy mount's processes off from the cluster, and ran `mount --force` under the same kernel. The new mount said nothing and waited until the cut ended, in four runs of five.
Mounts of other btrfs file systems waited too. ext4 and an idle btrfs are not affected. 0.2.0 does the same.

## Cause
`mount` waits in the kernel's `btrfs_get_tree`, probably for the old file system, which has the same UUID and a stalled request. A whole host that is cut off cannot show this.

Since 0.4.0 it needs a mount that has a cgroup, or `--host-is-off` although the host is this one. `--force` alone is refused.

## What a fix needs
The new mount would have to end the old one's device first, or refuse. Neither has been tried.

## Test
`testing/cases/clients/btrfs-takeover-on-one-host.py`. It is not in `make test`, since it shows only with some timings. Three attempts at a script that always shows it never did.
