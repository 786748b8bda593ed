# 650. A process seeded its random generator while its peer waited for the handshake

## How it showed
The guest's test of the package failed twice, both times on an overloaded host: a command got an unexpected end of file from the manager. It passed unchanged on a quiet host.

## Cause
The TLS library seeds its generator from the processor's jitter at the first draw, which came between connecting and sending the hello. `strace -r` showed 28 to 53 ms there, and `perf` showed the seeding.
A manager closes a connection whose handshake takes 10 s, and a command retries only for 6 s.
That an emulated guest with one processor takes so long is inferred: no trace was taken in it, but its nodes starved for the seconds before the failure.

## Fix
Loading a credential makes the first draw. The gap is now 1.2 ms.

## Test
None of its own, since only a clock shows the difference. `a_cluster_runs_from_the_package_and_keeps_its_data_through_a_purge` is the one that failed.
