# 2648. With the shipped units, a host that lacked the database stood by

## How it showed
An independent test against outside rules removed PostgreSQL from a host of 0.4.0. That host stood by, was given the volume, and kept the database down.

## Cause
A standby looks for its command's first word, which in the units is `choom`.

## Fix
The units first run the database's program with `--version`. A standby cannot know which later word is a program. Checking the settings too would fail where they include a file on the volume, so [2646](2646-move-to-a-host-that-cannot-start.md) covers those.

## Test
The tests of PostgreSQL and MariaDB in `parvol/tests/guest/units.rs`.
