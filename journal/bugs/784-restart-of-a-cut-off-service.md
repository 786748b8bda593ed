# 784. A restart of a cut-off service overwrote its successor's data

## How it showed
An independent test of the fixes to mounts found it, and 0.2.0 has it too. While a host was cut off, another took its volume over, wrote and left. `systemctl restart` on the first host then attached, and QEMU repeated a held write over the successor's.

## Cause
The fix of [bug 770](770-fenced-service-is-restarted.md) forgot the attachment at any stop that exited with 0. A gateway that is cut off does so too.

## Fix
The service never forgets its attachment, and systemd removes the file at a real stop. A restart attaches only if the volume's latest epoch is still its own, released or not, and its request names that epoch.

## Test
`a_service_that_was_restarted_politely_resumes_no_volume_that_has_had_another_owner` in `parvol/tests/resume.rs`.
