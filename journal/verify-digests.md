# `volume verify` digests only what is written

## The problem
A node read each 32 MiB that had any data into one buffer, holes included, and hashed that on its event loop. So a thin volume cost as much as a full one, and every write on that disk waited behind it.

## The choice
The store feeds each checked piece to the digest, in the step that would have copied it, which runs on a disk worker if there is one. A part of 64 KiB is hashed as soon as it is full, and holes are never made.
The digest's value is the same, so replicas on 0.3.0 still compare equal.

Asking for smaller ranges would have needed no change in the nodes. But it keeps the hashing on the loop, and costs a round trip for each written part of a sparse volume.

## What it gains
Three nodes with TLS and stores in memory, on an otherwise idle machine of 32 virtual AMD EPYC cores. Another volume writes 4 KiB 2,000 times a second meanwhile, with a p99 of 0.4 to 1.1 ms when alone.
These are the medians and ranges of three runs, in turn with a550c00c.

| The volume holds | `verify`, s, before | After | The other's p99, ms, before | After |
|---|---|---|---|---|
| 8 KiB in each of 200 chunks | 7.2 (7.1 to 7.5) | **0.11** (0.09 to 0.11) | 4.8 (4.5 to 5.3) | **0.74** (0.65 to 0.74) |
| 1 GiB in one chunk | 5.2 (5.0 to 5.4) | **1.07** (1.04 to 1.11) | 2.4 (2.4 to 3.0) | **1.4** (1.2 to 1.6) |

Beside a full volume the p99 is still two to three times its healthy value, and the median rose from 0.24 to 0.30 ms, since the data is now read five times as fast. A machine without disk workers was not measured.
