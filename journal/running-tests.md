# Running the tests

## The problem
`make test` took a quarter of an hour or more. It built the workspace in several configurations, and ran 44 test binaries one after another. Test clusters shared one disk,
so one test's syncs stalled another's, and two checkouts could not be tested at once.

## What was done
| Change | Why |
|---|---|
| One build for all tests, with the planted faults compiled in | A planted fault does nothing until a test switches it on. A build costs about 26 minutes of processor time. Clippy still checks the code as it ships. |
| cargo-nextest | It runs each test as a process, across binaries, and starts the longest first. Real clusters are in a group of at most eight at once, since their timeouts assume a free processor. |
| Stores in memory, unless the disk is the subject | `Cluster::start_on_disk` is for tests of devices, full file systems and damage. |
| One launcher for processes, and one for etcd, in `testbed` | There were six and three. |
| `make check` | It leaves out the long searches, the floods, and whatever needs a guest, a browser or a database. |

The changes were made together, and not timed one by one.

## Tests that failed by chance
Two changes in a row were refused because one test of 2,300 failed once. So the tests of real processes were run again and again beside a load of 60 to 90 on 32 cores, and each failure was traced.

| Test | Cause | Change |
|---|---|---|
| A clone that runs short | [Bug 2460](bugs/2460-size-stays-off-after-writes-end.md) | The product |
| `a_second_signal_ends_a_mount_that_is_busy_and_stalled` | With a `sync` under way, the mount's thaw waits for the file system's lock, and it says "still stopping" where the test awaited "is busy". A planted `sync -f` showed this | It awaits the advice to send another signal, which both messages give. What it checks after that is the same |
| The package in a guest "fell silent" | Emulated, `dpkg -i` and the first mount take 40 s beside busy cores, and a line was allowed 90 s | That test, which has no fault, and the boot of systemd get five times as long. All other steps keep their limit |
| `a_stop_releases_the_volume_although_its_gateway_is_not_ready` hung, in 1 of 160 runs | A request was in flight on the unmounted device when the test paused the nodes, and freeing the device waits for that. Who sent it is not known: ext4's read-ahead, or another program on the machine | It first waits until no request is left. It then passed 1,515 runs, but at a far lower load, and none of them had to wait. So this is not shown to be the cure |
| `trim-refused-beside-a-resync` saw "no end of the processes" as it cleaned up | The harness awaited the end of every process number that it had ever recorded. That of a node killed earlier had probably gone to another process: the cluster's own were all gone | It awaits only those that it has just killed |

The simulations now run at the lowest priority, and the scenarios' waived mode beside the other tests and no longer after them.

## A set-up that raced
`with_a_log_only_follower` needs a new leader to cut a copy short. Under about one seed in sixteen the copy, which has only trims, ends whole first: the leader's mark of the follower as full is off for the millisecond that the copy takes.
Two bytes more in an echo moved that to seed 3. A slower drive, a later one and a stalled one were tried, and each lost as often or more. Both outcomes are right, so the set-up now checks that nothing is lost in the other, and goes on to a further seed.
Each of the tests still runs four times from its state.
