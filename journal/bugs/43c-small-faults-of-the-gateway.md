# 43c. Smaller faults of the gateway and the mount

## How it showed
1. A mount that was killed before it had mounted left its loop device and its directory in `/run`.
2. A device that could not be read was said to have no file system.
3. With `--io-timeout`, one stalled chunk could make every write to the volume fail at once.

## Cause
1. Only the process itself, or a later `umount`, removed them.
2. blkid exits alike in both cases.
3. The limit on writes that have timed out was no higher than what one chunk can be sent before the first does.

## Fix
1. The device clears itself from the start, and a child that ends with the process removes the directory (`mount/src/guard.rs`).
2. The device must answer a flush before that is believed.
3. The limit is twice as high. Several stalled chunks can still reach it, since memory is bounded, and C7 says so.

## Test
1. `a_mount_that_is_killed_before_it_has_mounted_leaves_no_device_and_no_socket` in `parvol/tests/mount.rs`. Without the fix, the directory stays.
2. `a_device_that_cannot_be_read_is_not_called_unformatted`, beside it. Without the fix, it advises `--format`.
3. `all_the_writes_that_can_time_out_in_one_chunk_leave_room_for_another` in `client/tests/volume/stalls.rs`. Without the fix, the write is refused.
