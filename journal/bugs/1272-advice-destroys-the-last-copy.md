# 1272. Beside a replica that kept lost writes, the only advice destroyed them

## How it showed
An independent test of the replication core found it, in 5 runs of 5. It came with the fix of [bug 706](706-lost-writes-erased-in-silence.md), and was never released.
One replica keeps lost writes, the volume is detached, and another node restarts. The chunk elects nobody.
The only command that `status` named was `discard-lost-writes`, and `node trust --without` said that it would not help.

## Cause
A readmission needs every voter to have joined, and the kept replica never does. Health counted it as present.

## Fix
Health counts it as absent, so `status` advises `node trust --without`, and that command works. `status` also says that a discard destroys the last copy.
The wait itself stays, as beside a node that is down. A replica that has not joined could still vote for a candidate of earlier members, so its word cannot readmit another.

## Test
`status_advises_trust_for_a_chunk_that_waits_for_the_keeper_of_lost_writes` in `manager/tests/repair/lost_writes.rs`.
