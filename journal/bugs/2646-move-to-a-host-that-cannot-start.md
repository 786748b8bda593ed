# 2646. A move to a host whose database could not start was never undone

## How it showed
An independent test that followed the manual of 0.4.0 left a typo in the second host's `postgresql.conf`, and moved the database there. No host ran it afterwards, and about half of the moves reported success. The unit took the volume again every 2 s, while the sound host waited.

## Cause
A standby said that it served as soon as it had started its command. When that failed it released the volume, which wakes no other standby.

## Fix
A standby serves only once its command has run for 5 s. If the command fails sooner, the standby releases its volumes and asks for a planned move, as an operator would. That names its own last epoch, so it never moves the database of a later owner. It also covers a takeover, and works with a manager of 0.4.0.

| Also considered | Why not |
|---|---|
| The old host takes the volume back | It cannot tell a failed start from a clean stop, and after a takeover there is no old host |
| The failing host leaves the volume owned | The others would need 12 s, and race the failing host's restart each time |
| Any failure moves the database | A crash after a week says nothing about the host, and a restart there keeps its clients |

**The cost:** `volume move` returns 5 s later, although the database is back no later. A command that fails on every host goes round them, where it used to be restarted on one. One that takes more than 5 s to fail is still restarted in place.

## Test
`a_move_to_a_host_whose_command_cannot_start_is_undone_and_says_so` in `parvol/tests/mount/standby.rs`.
