# 1164. A slow `mount-evict` shut another mount's file system down

## How it showed
The mount tests ran on an overloaded machine, beside a database with hundreds of thousands of open files. One test's file system was shut down 2 s after its loop device had been another mount's.

## Cause
Inferred from the kernel's log: a mount waits 5 s for `mount-evict`, and may then give its device back. `mount-evict` knows its target by the device's number, which the next mount gets.

## Fix
`mount-evict` keeps the device open, which reserves its number. That does not cover one which is held up for over 5 s before it has opened the device.

## Test
`an_evictor_that_outlasts_its_mount_keeps_the_devices_number` in `parvol/tests/mount/eviction.rs`.
