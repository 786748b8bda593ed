# 2744. A node that was stopped and then resumed from an image stayed down

## Who found it
An independent test of mounts on the kernel's NBD driver.

## How it showed
A guest's memory was saved, its node got SIGTERM, and the image was resumed. The node ran and reported, but `status` said "down for 0s" until it was restarted.

## Cause
A run's last report can overtake an earlier one, so the manager took every later report of that run for a straggler. A resumed image has the same incarnation.

## The fix
That holds only for 3.5 s after the last report. A straggler that is later still shows the node as up for 3.5 s, as after a crash.
A new incarnation at each resume lost, since a resume may go unnoticed.

## Test
`a_run_that_goes_on_reporting_after_its_shutdown_is_up_again`.
