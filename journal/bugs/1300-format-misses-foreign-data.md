# 1300. `node format` overwrote data that it had not looked at

## How it showed
An independent reading of the manual found it among the limits of C17. Without `--force`, a device of over 4 GiB was formatted if its data had no signature and lay between the samples. So was one that a virtual machine had open.

## Cause
It was sampled to save time, and the kernel's exclusive open ignores a plain one.

## Fix
It reads every byte, the samples first, so that most refusals still take seconds. It then looks in `/proc` for another process that has the device open, and for a loop device on it. An independent test showed that the first version missed those, and device files outside `/dev`.

The cost falls on a blank device, which is read whole: by arithmetic, about 20 minutes for 4 TB at 3 GB/s. `--force` skips that.

## What cannot be seen
An idle opener on another machine or in another PID namespace leaves no trace here, so that run is the same as one with a spare disk, which must be formatted. Nor can a user other than root see another's files.
Unforced, such a device is formatted only if all of it is zero, so nothing that was stored is lost.

## Tests
`one_byte_anywhere_on_a_large_device_keeps_it_from_being_formatted` and `a_device_that_another_program_has_open_is_not_formatted` in `parvol/tests/disks/devices.rs`. Without the fix both devices were formatted.
