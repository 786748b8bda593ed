# 1151. `umount` could find a killed mount busy, with no user left

## How it showed
`a_mount_notices_the_loss_of_its_nbd_device` failed once on a busy machine. 0.2.0 does not have the bug.

## Cause
Inferred from the log: once it had failed the device, the sentinel opened the file system again, to thaw it in case the first shutdown had not got that far.

## Fix
The process that began the shutdown stays to finish it, so nothing opens the file system afterwards. It still holds it for the moment that the shutdown needs to see the device fail.

## Test
That one, which meets the bug only by timing.
