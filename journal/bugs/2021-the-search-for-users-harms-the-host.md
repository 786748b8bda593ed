# 2021. In an outage, the search for a mount's users starved the host, and their suspension failed their calls

## How it showed
Independent tests of 0.3.0 cut a host off, and took nothing over. With 16 mounts on 2 cores, a cut of 6 s left 1% of the commits in the next 25 s. After a cut of 8 s, sysbench died of EINTR in `io_getevents`.

## Cause
From half the lease on, each sentinel read all of `/proc` again and again at nice -20, which starved the gateways that had to renew the leases. `PTRACE_INTERRUPT` fails some waiting calls.

## The fix
[The search and the suspension are gone](../stopping-the-old-host.md). An outage costs a few system calls for each cgroup, ten times a second, and touches no other process.

## Tests
`neither_an_outage_nor_a_takeover_that_was_refused_harms_its_users` in `parvol/tests/mount/plain.rs`, and `an_outage_freezes_only_the_cgroup_and_harms_nothing_even_at_the_limit_of_tasks` in `lease.rs`.
