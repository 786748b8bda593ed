# 2743. Writers could not be killed after the whole mount had been

## Who found it
An independent test of mounts on the kernel's NBD driver.

## How it showed
The mount's cgroup got SIGKILL with a write in flight. The writers stayed in state D, also after `parvol mount-evict`, and `--resume` waited for them for ever.

## Cause
With no timeout, the NBD driver keeps the requests of a closed socket until a disconnect. Only the guard made that, and it had been killed too.

## The fix
`disconnect_if_abandoned` disconnects a device that has a mount's label and no guard's lock. `mount-evict` calls it after the shutdown. So does whoever waits for a dead plain mount, or clears a dead mount's point.
A search at each mount's start, as for loop devices, lost. It would need a failed read as proof that the device is dead, and that read waits for a tag once 128 requests are stuck.
Trying the lock opens the device, which waits while a `sync` waits for the device's own pages. Then `nbd-client -d` by hand is still needed. `/proc/locks` needs no open, but hides the guards of other PID namespaces.

## Test
`writers_end_after_a_mount_was_killed_with_all_its_processes`.
