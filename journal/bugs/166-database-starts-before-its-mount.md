# 166. Under systemd, a database started before its mount

## How it showed
An independent review ran `parvol mount` as a service and ordered PostgreSQL after it, as the documents said. PostgreSQL started first, served an old copy that lay
in the mount point, and then corrupted the database on the volume, three times of three.

## Cause
systemd orders a unit after another's *start*, and the mount counted as started as soon as its process existed.

## Fix
`mount` and `attach` send `READY=1` once they serve, and `STOPPING=1` when they lose the volume. `deploy/` ships a unit of `Type=notify`, and drop-ins that bind each database to it
and refuse a data directory that is not on the volume.

## Test
`systemd_is_told_when_a_mount_or_an_attachment_is_ready_and_when_a_mount_is_lost` in `parvol/tests/mount/start.rs` got no notice before the fix.
`parvol/tests/guest/units.rs` runs the shipped units with both databases under systemd.
