# 1582. A salvage from a log-only replica skipped changes across chunk borders

## How it showed
An independent tester found it by reading. A salvage could show a write that a later trim across a border had removed. By the code, it did list the range as doubtful, as it does all that it takes from a log-only replica.

## Cause
Of the entries that such a replica has applied to its state but not to its blocks, `Group::holdings` replayed only `Write` and `Zero`.

## Fix
They are replayed by the code that applies them, so `Decide`, `DecideZero` and `Resolve` count too. It costs nothing outside a salvage.

## Test
`a_log_only_replica_shows_the_trims_across_borders_that_followed_its_writes` in `consensus/tests/interleavings/salvage.rs`.
