# 1507. An outage left `runuser` stopped above a writer of two mounts

## How it showed
In an independent test of the lease. It was part of [1161](1161-needless-stops-and-waits-of-the-lease.md).

## Cause
Only one sentinel can trace the writer, so the other sends SIGSTOP. `runuser` then stops itself, and only the writer got SIGCONT.

## Fix
For a second after it has continued the writer, that sentinel also continues each ancestor that has stopped since the SIGSTOP.

Sending no SIGSTOP was rejected: the writer would run for a moment if only the other mount's lease is renewed.

## Cost
An ancestor that somebody else stopped during the outage is continued too.

## Test
`runuser_goes_on_with_a_writer_of_two_mounts` in `parvol/tests/mount/eviction.rs`.
