# 1061. An increment could build on the damaged one of two twins

## How it showed
An independent test of the fixes to backups found it. A pack rotted, and `--full` ran beside an increment of the same snapshot. That backup verified, but the next increment shared the rotten pack in 8 of 16 tries.

## Cause
A restore prefers the full twin since bug 742, while the choice of a base went by id.

## Fix
Both prefer the full one.

## Test
`an_increment_builds_on_the_full_one_of_two_twins` in `backup/tests/backup/interleavings.rs`.
