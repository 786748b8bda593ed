# 43b. Two floods from one client

## How it showed
Requests for extents took 890 MiB of a node's memory. Writes of 256 KiB that a client marked as urgent delayed another volume's pages by up to 11 s.

## Cause
A node counted only payloads towards its 256 MiB for requests that wait. An answer about extents can have 128 KiB and no payload.

The second is the cause of bug 26: urgent writes were read up to a higher backlog than pages, so they could keep pages from being read at all.

## Fix
Every waiting request counts with its own size and that of its answer, and requests for extents may use half of the total.
The fix of bug 26 gives each kind of write a share of the disk.

## Test
`answers_about_extents_that_wait_for_a_follower_take_bounded_memory` in `node/tests/scenarios/hostile/floods.rs`. Without the fix,
16,384 answers held 512 MiB. The urgent writes have the test of [bug 58](58-overflow-into-large-writes.md).
