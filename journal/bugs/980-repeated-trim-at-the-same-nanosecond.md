# 980. A fenced gateway that was resumed from memory had a trim acknowledged

## How it showed
The simulator's soak of 0.2.0 found it, on seed 2300000006058. A gateway is snapshotted, and its next step issues a trim, which lands. The gateway is turned off, and the volume is taken over.
It is resumed with its clock set back, and its client asks for the same trim in its first step. That trim is acknowledged, although it changes nothing and the next owner may have written there.

## Cause
The chunk answers a command whose number is done as a repeat, even to a fenced owner, and the owner tells by the fingerprints whether that command was its own.
Since [bug 281](281-repeated-write-after-a-restore.md) a fingerprint held the nanosecond, and nothing else that differs between two lives. A restored clock passes the same nanoseconds again.
Real clocks make that rare, unless they are coarse.

## Fix
The fingerprint also holds a number that is drawn afresh in each step that numbers a command (`client/src/nonce.rs`). It comes from the source that nodes use after a restore: the kernel's generator and both clocks.
The simulator gives a resumed gateway its own numbers, as it does a node. If the hypervisor announces no restore and the generator and both clocks repeat exactly, nothing in the machine differs, and the two commands are one.

Refusing every repeat of a fenced owner was considered. It would end this seed, and leave bug 281 open at the same nanosecond. And an old owner would no longer learn which of its writes landed.

It costs one `getrandom` in each such step, however many commands that has. This was not timed.

## Tests
`a_fenced_gateway_that_repeats_a_forgotten_trim_at_the_same_nanosecond_gets_no_acknowledgement` in `node/tests/scenarios/restored_gateway.rs`.
