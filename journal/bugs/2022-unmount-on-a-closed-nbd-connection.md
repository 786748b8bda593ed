# 2022. With the NBD driver, a mount that lost its volume while it unmounted never ended

## How it showed
The first test of `mount -- COMMAND` in a guest. A takeover killed the command, whose end began an unmount before the news of the loss had reached that thread.

## Cause
The driver keeps the requests of a closed connection waiting until the device is disconnected. The thread that disconnects it was waiting for `umount`.

## The fix
The thread that keeps the gateways disconnects the device when the last one has ended.

## Test
`a_takeover_ends_a_mount_on_the_nbd_driver_whose_unmount_waits` in `parvol/tests/guest/main.rs`.
