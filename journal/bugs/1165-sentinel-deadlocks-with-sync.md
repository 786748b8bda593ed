# 1165. A killed mount's sentinel deadlocked with `sync`

## How it showed
A mount test killed a mount that was cut off, while another program was in `sync`. Both hung, and so did later mounts on that machine.

## Cause
`sync` holds a lock of each block device while it waits for that device's writes. The sentinel needed that lock to open the device, and failed the writes only afterwards.

## Fix
The sentinel opens the device on a thread of its own, as `mount-evict` does.

## Test
`a_killed_mounts_writers_end_although_its_device_cannot_be_opened` in `parvol/tests/mount/eviction.rs`. A named pipe over the device makes its opens wait, since a real `sync` would hold up the whole machine. The cause was read from the stacks of the hung processes.
