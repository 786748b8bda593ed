# 148. A resync's queue did not shrink on a disk that had become slow

## How it showed
After a follower's disk fell to 128 KiB/s, a resync kept 220 KiB queued on it instead of 50. Other writes waited 1.8 s as a rule, and 3.5 to 4.1 s at worst in four of eight seeds.

## Cause
The queue is what the disk has done in 0.4 s. A write that took 1.8 s counted in full for the period in which it ended, and so allowed another as long.

## Fix
A period goes on while the disk is busy and has finished nothing. Those writes now wait about 0.75 s, and all eight seeds stay under 3 s.

## Test
`a_copy_goes_on_after_either_disk_has_become_very_slow` in `node/tests/scenarios/slow_disks.rs`.

## What did not work
The first guess was the vouched election in that scenario. It failed as often without one.
