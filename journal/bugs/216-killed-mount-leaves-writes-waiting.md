# 216. A killed mount left its writers waiting for ever

## How it showed
Two tests in the guest hung once a mount turned write-back throttling off. Each kills `parvol mount` on the kernel's NBD driver with a write in flight. No release had this.

## Cause
The guard undid the queue's settings, and then disconnected the device. Changing `wbt_lat_usec` freezes the queue, which waits for the requests in flight. Only the disconnection fails those.

## Fix
The guard disconnects first, and then undoes every setting. It holds the device open throughout, so nobody else is given it in between.

MariaDB then still failed to stop in six of seven runs. With dirty pages, its shutdown retries the failed writes for ever, and its unit forbids SIGKILL. So when the mount's
process is killed, `parvol-mount@.service` kills the processes that have its files open for writing.

## Test
`a_mount_notices_the_loss_of_its_nbd_device` and `mariadb_runs_only_while_its_volume_is_mounted` in `parvol/tests/guest`. Both failed before the fix.
