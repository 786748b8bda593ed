# What has not been checked in 0.4

[Known issues](../docs/known-issues.md) lists the open bugs.

## Open losses and wrong answers

Each has a test that shows it, and none has a full proof that it cannot be fixed.

| Bug | What is left, and why |
|---|---|
| 1462 | A wholly replaced block. Its page has three attempts that failed. One idea is untried: batch headers in a fixed ring, whose earlier bytes are then known |
| 2387 | Below level 3, and beside an owner that is paused, which looks dead |
| 2162 | Below level 3 and just after it is raised. After a loss of the metadata, a client that was replaced over 8 replacements ago. The whole list in a chunk would close that, and was not built |
| 2024 | A mount that has no FUSE, or cannot start a process |
| 984 | Only below level 3 |

## Checks

[The final check](final-check-of-0.4.md) has what ran, and on which commit.

- `make prove` has not run whole on any commit of 0.4. `make faults` has not run to its end, and neither it nor `make audit` has run on a quiet machine or after the last fixes.
- The notes of NBD clients are not in the model or the simulator.
- No independent test has met the stretching of a late gateway's timeouts (bug 2300), or the recovery beside a bad sector (bug 2360). The CSI driver was read independently, and its trials run.
- The Kubernetes trials kill a controller's calls only before a manager has answered, and cannot grow ext4 on this machine.
- The tests of encryption, of the CSI driver and of bugs 2385, 2400 and 2560 were not seen to fail without their changes. Nor were those of light connections, error codes and settings.
- The [table of where the time goes](where-the-time-goes.md) is of af0d4744. [The tail of a mount](tail-of-a-mount.md), [its throughput](throughput-of-many-chunks.md) and [the wait for witnesses](wait-for-witnesses.md) were traced later, on one machine.
- `make package` has not run whole with its profile, and no test runs on that program.
- The [review of changed tests](changed-tests-0.4/review.md) led to repairs of its rows 2, 8, 9, 13 and a part of 14. Its other findings stand, and the test of bug 2040 accepts any ratio.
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
| `pages_go_on_when_a_log_alone_outruns_a_slower_follower` failed under three of four other seeds | Not tried since pledges were removed |
| Recovery refuses a store whose journal's next page lies on bad sectors in both places, in 1 of about 600 further seeds of the store's model | [Bug 2360](bugs/2360-bad-sector-under-a-torn-append.md) |
| A node that has joined no cluster takes its level from any cluster's hello that carries its id | Read, and not run |
| `nor_does_a_third_disk…` does not reach its state under seeds 9 and 17 | The test's set-up |
| `a_mount_that_is_refused_or_stopped_leaves_its_cgroup_alone` fails if a warning of a stall is the log's last line | Once, at a load of 160 |
| PostgreSQL took 17.3 s to return in one of six runs in which a member of etcd died with its host | The goal is 15 s |

## Failures on an overloaded machine

At a load of 80 to 120 on 32 cores, five tests failed once each. In four a guest stopped answering for 90 s, and in `strangers_at_every_door_keep_nobody_out` a flooded node did not answer `volume verify`.
The tests of the package and of PostgreSQL in a guest then passed on the same build with a higher priority. `the_nbd_device_gets_no_flushes…` passed three further runs, and `a_node_sees_that_its_machine_has_slept` was not repeated.
