# 1323. `node format` formatted some disks and then failed on a small one

## How it showed
An independent test of the store found it, also in 0.2.0, with a second device of 30 MiB.

## Cause
The check of all disks did not count a device's margins.

## Fix
It calls the store's own check of the size.

## Test
`no_disk_is_formatted_if_one_is_too_small_for_the_margins` in `parvol/tests/disks/devices.rs`.
