# 2388. `--resume` after a power cut takes over 10 s if the missing server held a manager

**This bug is open.** It loses nothing, and needs no operator.

## How it showed
`make faults-availability` fails now and then in `power_cut_one_missing`, with managers and etcd on the storage servers. Nine runs took 8.3 to 13.9 s, and five of them over 10 s.
That was a debug build on a machine at a load of about 60 on 32 cores. The [table](../trust-in-advance.md#what-it-gained) has one of the faster runs.

## Cause
This is from the logs of two slow runs. A manager was active after 3.6 and 5.3 s, since etcd must elect and a standby must first call the dead holder of the lock. The gateway then resumed only 7 s later.
It watches the owner for 4 s from its first answer, and each call to the dead manager's address probably costs it a timeout first. The fences take 1 to 1.5 s more.

## Fix
None was tried. The manager's verdict that the owner is gone could end that watch, and a caller could try all managers at once.

## Test
`make faults-availability ARGS="power_cut_one_missing --layouts shared"`. It has no expected failure, since it does not fail every time.
