# What has not been checked in 0.4

[Known issues](../docs/known-issues.md) lists the open bugs.

## Open losses and wrong answers

Each has a test that shows it. [An independent review](independent-checks-of-0.4.md#arguments-that-no-fix-is-left) found that none of the first three has a full proof.

| Bug | What is left, and why |
|---|---|
| 1462 | A wholly replaced block. Its page has three attempts that failed |
| 2024 | A program that empties and remakes a frozen cgroup from another mount namespace. Only holding up opens would stop it, which harmed the host in 0.3.0 |
| 2162 | A client that is replaced while no manager answers, before its gateway dies and its address moves. Waiting for a manager breaks C12, and a record in chunk 0 breaks C7. Neither was built |
| 2462 | Only in the CSI driver. Its page has a fix that has not been tried |
| 2387 | Below level 3, and beside an owner that is paused, which looks dead |
| 984 | Only below level 3 |

## Checks

- The simulator played 600 new seeds on e1912917, with three stalls and no wrong answer. Elections after a trust have changed since. `make faults`, `make audit` and `make prove` have not run whole on any commit of 0.4.
- `make faults` can fail by [bug 2388](README.md#bugs), which has no expected failure, and `make scale` fails by bug 1806. The fault lab turns trust in advance off, since it restores disks. The audit's `power` failed once in five runs, by expecting plain trust to be enough.
- [Pledges](pledges.md) have met real faults, but no machine that was really resumed. They make a fork certain where the leader and the owner are both resumed, which goes beyond what C8 excuses if the other replica is prompt.
- No independent test has met the CSI driver, the stretching of a late gateway's timeouts (bug 2300), or the recovery beside a bad sector (bug 2360).
- `make kubernetes` passed its 17 trials once, with debug builds, and has not run to its end as it stands. Its trials `lost_kubernetes` and `killed_calls` were changed after failures, and nobody else has read that.
- The tests of encryption, of the CSI driver and of bugs 2385 and 2400 were not seen to fail without their changes.
- The [table of where the time goes](where-the-time-goes.md) is of af0d4744, before pledges and before appends passed pages.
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
| A mount whose gateway is paused keeps its volume, so nothing commits and no standby takes over | [Seen for 30 s](independent-checks-of-standbys-and-rollbacks.md#not-checked) |
| 300 attachments at once take about 40 s, each gateway of a large fleet holds about 700 connections, and a saturated cluster stalls single chunks for seconds | [where-the-time-goes.md](where-the-time-goes.md) |
| `pages_go_on_when_a_log_alone_outruns_a_slower_follower` failed under three of four other seeds | Before the last fix of pledges |
| Recovery refuses a store whose journal's next page lies on bad sectors in both places, in 1 of about 600 further seeds of the store's model | [Bug 2360](bugs/2360-bad-sector-under-a-torn-append.md) |
| At every 64th period, `node trust` had to be repeated in 5 of 6 tries, and `note_trust` skips that period, so its election may have no witnesses. No loss was provoked | That period seems to start an era |
| PostgreSQL took 17.3 s to return in one of six runs in which a member of etcd died with its host | The goal is 15 s |

## Failures on an overloaded machine

At a load of 80 to 120 on 32 cores, five tests failed once each. In four a guest stopped answering for 90 s, and in `strangers_at_every_door_keep_nobody_out` a flooded node did not answer `volume verify`.
The tests of the package and of PostgreSQL in a guest then passed on the same build with a higher priority. `the_nbd_device_gets_no_flushes…` passed three further runs, and `a_node_sees_that_its_machine_has_slept` was not repeated.
