# 1010. A dead server's write landed over its successor's journal

## How it showed
An independent test of the fix of [825](825-two-threads-on-one-disk.md) found it, and 0.2.0 has it too. The first of two paths to each node's disk hung, and the servers were restarted on the second.
A write was acknowledged, and the first paths recovered. After the next restart the block held older data, and health was ok: 5 times of 5.

## Cause
A process can exit while io_uring still has its write queued in a device. The kernel's claim on that device lasts as long as the write, but the lock that guards the disk's other names ended with the process.

## Fix
The lock's socket is a registered file of the disk's io_uring, and the process keeps no descriptor of it. The kernel closes it after the ring's last operation, however the process ended.
A holder that cannot be asked who it is now counts, and root respects a holder of any user. Both were ignored.

Delaying the exit would not cover SIGKILL. Keeping a new run away from the places that the old one may write would need a record of every write before it is made.

The cost is that the second path is refused until the first has finished or failed its writes, or the machine is rebooted, and that a refusal takes 5 s.
The lock still does not reach another machine or network namespace. There the storage has to fence the old path, as for any shared disk.

## Tests
`a_disk_is_refused_under_another_name_until_a_dead_servers_last_write_has_ended` in `parvol/tests/disks/servers.rs`.
