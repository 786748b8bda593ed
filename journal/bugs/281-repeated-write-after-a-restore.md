# 281. A forgotten write landed on a restored gateway's repetition of its predecessor

## How it showed
The page of [153](153-write-from-before-a-restore.md) called it beyond repair, and a scenario then reproduced it. A gateway sends W, which is lost, and an overlapping X, which waits
for W at the leader. The gateway is restored, and its client writes W again, with the same bytes, as a database that replays its work well may. W is answered. Then X landed on it, and the
next owner read X. It was in no release.

## Cause
X names W by a fingerprint of its number, range and bytes, which the second W shared. So the nodes got just what a gateway that was never restored would have sent.
The wrong guess was that this had to be so. The gateway is free to make the two differ.

## Fix
A fingerprint includes the nanosecond in which the command was numbered. X then names a command that the leader has not seen, and is refused as outdated.
If the first W did land, the restored gateway now stops at its repetition, as at any other change that it has forgotten.

A random number for each command would not rest on the clock's resolution. But the kernel's generator is restored too, and it would cost a system call for each write.

## Test
`a_forgotten_write_does_not_follow_a_later_one_with_the_bytes_of_its_predecessor` in `node/tests/scenarios/restored_gateway.rs`, which fails with the planted fault `TimelessFingerprints`.
