# 770. systemd restarted a fenced gateway, and the old machine overwrote its successor

## How it showed
An independent test found it, with the manual's drop-in for a virtual machine. Another host took the volume, wrote and left. 90 s after the takeover the old unit was restarted, QEMU reconnected, and its next write replaced the successor's.

## Cause
`attach` sent `STOPPING=1` and stayed for as long as a client did. systemd's stop timed out, which `Restart=on-abnormal` restarts, and `--resume` attaches a volume that has no owner. A crash of a fenced or cut-off gateway led to the same place.

## Fix
Under systemd a lost attachment exits with 1. It also names its attachment in the service's runtime directory, which the unit keeps through a restart. With that file, `--resume` replaces only that very attachment. A stop removes the directory, so an operator's start attaches as before.

## What was rejected
Sending no `STOPPING=1` would leave the units that are bound to this one running. Refusing every volume with no owner would break the planned move, whose new host starts the same unit.

## Test
`a_fenced_service_exits_although_a_client_stays` and `a_restarted_service_resumes_its_own_attachment_and_no_volume_that_has_had_another_owner` in `parvol/tests/resume.rs`. Both failed before the fix.

## Cost
A gateway that crashes between getting its epoch and writing the file needs an operator. The file does not outlast a reboot, but nor do the guest's caches.
