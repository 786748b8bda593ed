# What has not been checked in 0.4

[Known issues](../docs/known-issues.md) lists the open bugs.

## Open losses and wrong answers

Each has an expected failure. [An independent review](independent-checks-of-0.4.md#arguments-that-no-fix-is-left) found that none of the first three has a full proof.

| Bug | What is left, and why |
|---|---|
| 1462 | A wholly replaced block. Its page has three attempts that failed |
| 2024 | A program that empties and remakes a frozen cgroup from another mount namespace. Only holding up opens would stop it, which harmed the host in 0.3.0 |
| 2162 | A client that is replaced while no manager answers, before its gateway dies and its address moves. Waiting for a manager breaks C12, and a record in chunk 0 breaks C7. Neither was built |
| 984 | Only below level 3 |

## Checks

- `make soak` played 947 seeds on 085a9b93, with one stall and no wrong answer. `make faults` and the audit [ran in part](independent-checks-of-0.4.md) on that commit. `make prove` has not run.
  The protocol and the gateway have changed since, and only `make test` and the last independent check cover that.
- No independent test has met the placing of leaders near their owners, or a leader's sending before it writes. No standby has failed over under a real systemd.
- `make package` has not run whole with its profile, and no test runs on that program.
- The test of handing light connections to workers, and those of error codes and settings, were not seen to fail without their changes.
- The [review of changed tests](changed-tests-0.4/review.md) led to repairs of its rows 2, 8, 9, 13 and a part of 14. Its other findings stand. Bugs 1525 and 1941 have no test, and that of 2040 accepts any ratio.
- The simulator's purposes still share random streams. [random-streams.patch](random-streams.patch) separates them. The divergence of seed 2 at level 1 was not traced.

## Leads that nobody has traced

| Lead | |
|---|---|
| `followers_have_another_leader_slow…` fails under 2 of 16 other seeds | [slowest-appends.md](slowest-appends.md#a-fragile-test) |
| Beside a flood and a slower follower, a new log waits 150 to 180 ms about a second after its start, with no fault, in 3 of 24 seeds | [The test of bug 550](changed-tests-0.4/backlog-reads.md) |
| With one voter dead, and a gateway whose layout lacks the new replica, a scenario's leader changed every 3 s until the layout was refreshed | Seen once, beside rollbacks |
| With FUSE, a chunk that loses its majority just as the mount trims it holds up the whole device | [trimming-mounts.md](trimming-mounts.md) |
| PostgreSQL took 17.3 s to return in one of six runs in which a member of etcd died with its host | The goal is 15 s |

## Failures on an overloaded machine

At a load of 80 to 120 on 32 cores, five tests failed once each. In four a guest stopped answering for 90 s, and in `strangers_at_every_door_keep_nobody_out` a flooded node did not answer `volume verify`.
The tests of the package and of PostgreSQL in a guest then passed on the same build with a higher priority. `the_nbd_device_gets_no_flushes…` passed three further runs, and `a_node_sees_that_its_machine_has_slept` was not repeated.
