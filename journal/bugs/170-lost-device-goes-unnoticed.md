# 170. A mount did not notice that its device had lost its connection

## How it showed
After `nbd-client -d`, every write failed. The mount said nothing and health was ok. The same held for an nbdfuse that lost its socket and kept running.

## Cause
The mount watched only whether nbdfuse was running, and the gateway went on reporting without a client.

## Fix
The gateway tells the mount when its last client leaves, and the mount treats that as a takeover and releases the volume. A child process now holds the kernel's device open, so that
its number goes to no other mount meanwhile. That child also disconnects the device when the mount is killed.

## Test
`a_mount_notices_the_loss_of_its_nbd_device` in `parvol/tests/guest/main.rs`, and `a_mount_whose_nbdfuse_loses_its_connection_says_so_and_releases_the_volume` in
`parvol/tests/mount/loss.rs`. Both fail without the fix.
