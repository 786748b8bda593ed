# 2740. A signal to a writer broke the NBD device

## Who found it
An independent test of mounts on the kernel's NBD driver.

## How it showed
On Linux 6.12 with `mq-deadline`, and with no fault, a process that wrote much and had a timer ended the mount within seconds. The kernel said "Unexpected reply" or "Double reply". Our guest of that kernel had no scheduler, and 6.1 did not show it.

## Cause
That kernel sends a request in the writer's own context. The driver's end of the socket had the default buffer of 208 KiB, so a long write waited in the middle, and a signal interrupted it. The block layer then requeued the request, a scheduler gave it another tag, and our reply named the tag in the header that had already gone.

## The fix
A Unix socket looks at signals only when its buffer is full. So the driver's buffer is now the largest that Linux allows, and no setting of udev's can undo that. The requests in flight bound its use: 32 MiB of data, which the gateway takes at once unless it is paused.

That needs `CAP_NET_ADMIN`, so the mount also sets the scheduler to `none`, and warns if it lacks the capability. The scheduler alone lost, since udev may set it again after each resize. A refusal to start lost, since it would stop mounts on kernels that are sound.
The speed of `nbd` without a scheduler has not been measured. [With a loop device](../commit-path.md) it made no difference.

## Test
`signals_to_writers_do_not_break_the_device_under_any_scheduler`.
