# 1901. Stores that filled without standby room gain no write from their reserve

**This bug is open.** It loses nothing, and 0.3.0 has it at level 2.

## How it showed
Its scenario passed at level 1, and failed when the scenarios moved to the newest level. Three stores of 64 MiB fill while they keep no standby room.
They restart with standby room and a released reserve, and a write of 1 MiB still waits 20 s later.

## Cause
Not traced. Probably the standby room takes what the reserve gives.

## Test
`known_issue_stores_that_filled_without_standby_room_gain_no_write_from_their_reserve` in `node/tests/scenarios/standby.rs`.
