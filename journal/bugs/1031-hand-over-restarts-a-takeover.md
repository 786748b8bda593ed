# 1031. Hand-overs made a takeover's roll call start again and again

## How it showed
Seed 3300000007243 of the simulator, on 0.2.0. One node lost its large packets, and new owners of 151 chunks had not attached after 17 s.

## Cause
That node answered probes and no roll call. So each fence waited 5 s for it, and each election 4 s (C8). Meanwhile a hiccup of a leader's disk made it hand its chunks over, and two seconds after the election they were handed back for balance.
Each hand-over threw the fence's wait away, and added an election's.

## Fix
A leader stays for as long as a fence waits for its slot, and for a second more. One that commits nothing still resigns, and a gateway can still ask for another.

## What was rejected
Making no hand-over while a voter is silent. This one seemed sound for a third of a second in every two. So a hand-over beside such a node still costs 4 s, as in [bug 859](859-wrong-mtu-slows-every-read.md).

## Test
`a_leader_does_not_hand_over_while_a_takeover_waits_for_its_roll_call` in `sim/tests/scenarios/partial_faults.rs`, which failed before the fix.

## Cost
A slow leader keeps a chunk for up to 6 s longer during a takeover.
