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
