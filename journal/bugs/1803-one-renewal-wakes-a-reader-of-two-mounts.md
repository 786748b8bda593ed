# 1803. One lease's renewal let a reader of two mounts read old data from the other

## How it showed
An independent test cut two mounts off, took one volume over, and let the other mount renew its lease. A process with a file of each then made 1 to 20 reads of old data, in four runs of four.

## Cause
A process has only one tracer. The second sentinel held a writer with SIGSTOP until it could trace it ([1562](1562-one-renewal-wakes-a-writer-of-two-mounts.md)), but not a reader, which would have stayed stopped once that sentinel had ended.

## Fix
A reader gets SIGSTOP too, and a shell that outlasts the sentinel sends it SIGCONT. That costs one process for each reader that cannot be traced, while the lease has expired.
[1160](1160-old-answers-despite-the-lease.md) has what remains.

## Tests
`so_does_a_reader_of_two_mounts` and `a_reader_of_two_mounts_is_not_left_stopped` in `parvol/tests/mount/eviction.rs`.
