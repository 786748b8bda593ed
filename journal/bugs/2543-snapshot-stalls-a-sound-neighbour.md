# 2543. A snapshot stalls writes to a sound chunk beside one without a majority

**This bug is open.** It loses nothing, and breaks C7's "requests to other chunks go on" for 10 s.

## How it showed
Round 4211277161 of `make faults`, in the waived mode, killed two of five nodes. Chunks 1, 4 and 5 lost their majority. Writes to chunks 0, 2, 3 and 6 waited 9.5 s, where 4 s are allowed, and all ended at one instant.
Reads of those chunks were answered at once, and so was a write to chunk 7, which borders on no stalled chunk.
That seed takes snapshots all the time. So does round 851314702, whose 9.6 s in the [final check of 0.3](../final-check-of-0.3.md) were put down to the machine's disk.

## Cause
A chunk's freeze waits for the changes before the cut, and later changes wait for the freeze. A write across the border to a chunk without a majority does not end.
So the sound chunk is not frozen, and takes no write until the snapshot is given up, 10 s after the last freeze (`STALLED_AFTER` in the gateway's cut). Each further attempt stalls it again.

## Options, of which none was built
- Give the snapshot up sooner when a later write waits for a freeze that has not been issued. A snapshot then fails in a slow failover, which it now outlasts.
- Place no cut while a write across a border is overdue. That leaves the case in which the majority is lost just after the cut.

## Test
`known_issue_a_snapshot_stalls_the_neighbour_of_a_chunk_without_a_majority` in `client/tests/volume/stalls.rs`. The write waits 10.0 s.
