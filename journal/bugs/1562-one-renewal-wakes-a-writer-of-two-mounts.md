# 1562. One lease's renewal woke a writer of two mounts for a moment

## How it showed
In an independent test, the writer ran for 0.1 s after one of its volumes had been taken over. 0.2.0 has no lease.

## Cause
A sentinel that had sent SIGSTOP, and had later become the tracer, sent SIGCONT at its release. That undid the other sentinel's SIGSTOP.

## Fix
It undoes its SIGSTOP as soon as it traces every thread, when SIGCONT cannot make the writer run. [1160](1160-old-answers-despite-the-lease.md) has what remains.

## Test
`a_writer_of_two_mounts_stays_silent_when_only_one_lease_is_renewed` in `parvol/tests/mount/eviction.rs`.
