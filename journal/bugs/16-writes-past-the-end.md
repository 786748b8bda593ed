# 16. A client could write past the end of its volume

## How it showed
The owner of a volume of 1 MiB stored 111 MiB, which filled the nodes and stalled another volume.

## Cause
Ranges were checked against the size of a chunk, and the last chunk may be partly outside the volume.

## Fix
The leader checks each command against the volume's size, and answers `Busy`, because a resize may not have reached it yet. A leader that
is cut off from the managers would then stall honest writes for good, so it also asks its followers for the size.

## Test
`nothing_is_stored_past_the_end_of_a_volume` in `node/tests/scenarios/hostile/commands.rs`. Without the fix all eight writes were stored.
`a_leader_that_has_missed_a_resize_learns_of_it_from_a_follower` covers the second part.
