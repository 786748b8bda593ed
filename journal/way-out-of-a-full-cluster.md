# The way out of a full cluster

**The problem.** An independent review filled a cluster through a mounted ext4. `fstrim` and reads then hung behind the stalled
writes, and the only way on was to kill the mount. A file system must write its journal before it frees anything, and
the kernel's queue for the device is already full of writes that cannot proceed.

**The choice.** Each node keeps a reserve from writes, and `parvol node reserve release` lets them use it.
Failing the stalled writes with ENOSPC would also empty the queue, but ext4 then loses data that it has accepted, and can
turn read-only.

## When the reserve comes back
| | |
|---|---|
| By a second command only | It would be forgotten, and the next stall would have no way out. |
| After a time | It could end in the middle of the operator's work, and the metadata would need a clock. |
| **When the node is under 85% full** | Chosen. It is decided from the node's report, so it survives a change of manager. `status` mentions it until then. |

A node that is already under 85% is not released, so the command can be given for the whole cluster. Balancing sends nothing to a
node whose reserve is released.

## The reserve alone was not enough
The kernel accepts up to a fifth of the machine's memory before it makes a writer wait. `dd` wrote to a mount on
three nodes of 256 MiB, whose reserves are 8 MiB. After the release the reserve went to that data, writes stalled again,
and `rm` had not returned after four minutes.

So `parvol mount` limits the device's dirty data to half of the smallest reserve, with the kernel's `max_bytes` and `strict_limit`.
The same test then fills and frees the cluster twice in about 14 s. A fixed limit was not tried: 4 MiB would slow every real
database, and a large one would not help a small cluster. Below the limit it costs nothing that we could measure. With a limit of 512 MiB,
256 MiB of buffered 8 KiB writes took 0.21 and 0.24 s, against 0.26 and 0.24 s without. We did not measure a database at the limit.

The price is that the setting belongs to the device, and outlasts a mount that is killed. It can slow that device's next user, and
cannot harm its data. We learnt this when the test passed with the limit switched off, on a machine where an earlier test had killed
a mount and left a limit behind. A mount now lifts any limit that it cannot replace.

The limit needs Linux 6.2, and each mount has its own. So the recipe has a second part that needs no reserve at all: add a node.
