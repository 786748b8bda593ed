# 177. A store in memory acknowledged writes as durable

## How it showed
A node whose `data` was on tmpfs, as /tmp now often is, served as any other, and `status` showed nothing. A restart of the machines lost every write.

## Cause
The only sign was a line in the node's log, and only for tmpfs itself.

## Fix
`node run` and `node format` refuse before they make anything, unless `allow_volatile_store` is set. The check follows the path down through every layer
that the kernel describes ([the list and its limits](../../docs/configuration.md#stores-in-memory)). A node that is allowed reports it, and `status`, the dashboard and `node list` say so.

Making health "degraded" was rejected. That word means that the cluster has something to repair, and `status --wait`, the alerts and every script that awaits
"ok" would never settle on a test cluster whose operator has asked for exactly this.

## Test
`parvol/tests/disks/memory.rs`: tmpfs, ramfs, ext4 on a deleted file in tmpfs, an overlay and a loop device. Without the refusal the node served.
RAM disks, zram and stacked devices are tested on a copy of their entries in sysfs (`io/src/linux/volatile.rs`).
