# 2805. A killed mount's loop device stays write-through if it is detached by hand

**This bug is open.**

## How it showed
A review of the documents found it there as a warning. A mount through `fuse` and its shell are both killed. The device stays attached, so nobody is given it, and the next mount undoes the setting and frees it.
If an operator runs `losetup --detach` first, the device's next user gets no flushes.

## Cause
The kernel keeps `queue/write_cache` across a detach, and no process of the mount is left to undo it.

## What might fix it
None of these has been tried.

| | Against it |
|---|---|
| Leave the device write-back | It [costs a fifth](../fuse-front-end.md) of pgbench's rate |
| A udev rule that undoes the setting at a detach | It races with the next user, and containers have no udev |
| A device with a high number of its own | The kernel gives out any free device before it makes a new one |

## Test
`known_issue_a_device_that_is_detached_by_hand_stays_write_through`.
