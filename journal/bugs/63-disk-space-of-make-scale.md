# 63. `make scale` needed ten times the disk space that it checked for

## How it showed
With three nodes, each store grew to 295 MiB, against 60 MiB at 161ab0e. The harness chose its sizes by allowing 28 MiB for each, so its
larger runs would have filled the disk.

## Cause
Since [bug 13](13-journal-overrun.md), 400 replicas reserve 50 MiB, and a file grows to three times what is used.

## Fix
It allows 320 MiB for each node, and so runs 600 nodes only with about 190 GiB free.

## Test
None. The sizes were measured with `parvol-faults scale --nodes 3`.
