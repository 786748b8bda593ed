# 63. `make scale` needed ten times the disk space that it checked for

## How it showed
With three nodes, each store grew to 295 MiB, against 60 MiB at 161ab0e. The harness chose its sizes by allowing 28 MiB for each, so its
larger runs would have filled the disk.

## Cause
Since [bug 13](13-journal-overrun.md), 400 replicas reserve 50 MiB, and a file grows to three times what is used.

## Fix
It allows 320 MiB for each node, and so runs 600 nodes only with about 190 GiB free.

## Test
Each run of `make scale` ends by comparing the space that its stores take with the allowance (`check_disk_use` in `faults/src/scale/mod.rs`). With the old allowance,
`make scale ARGS="--nodes 3"` fails with "each store takes 290 MiB, and 28 are allowed for". `make test` has no such test, since the size depends on the whole run.
A larger run has a smaller share of busy volumes, and needs less for each node: 226 MiB with 12 nodes. The check has not been run with more.
