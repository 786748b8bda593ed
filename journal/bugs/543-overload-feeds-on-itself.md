# 543. A cluster that was short of processors kept electing

## How it showed
A run of 600 nodes on a starved virtual machine never finished making its volumes. Nodes marked peers down up to 6,000 times a second. Ninety nodes on a crowded machine did the same, and held seven elections for each chunk.

## Cause
Timeouts were fixed. Once pongs took 350 ms, each false alarm woke every group that the two nodes shared, and their elections made the next pongs later still.
A loop that is held up also measures its disk as slow.

## Fix
Each node keeps an *allowance*: 16 times the round trip that most of its peers, and at least three, have taken twice in a row, and at most 2 s.
No timeout for a peer, a disk or a group is shorter. Hang-ups, leases and roll calls do not change.

Two clusters of 60 nodes and 8,000 chunks ran side by side for 80 s, on a machine with a load of 190. This first version used each peer's last round trip alone.

| | Peers marked down | Elections | Became whole |
|---|---:|---:|---|
| Fixed timeouts | 35,620 | 31,292 | no |
| With the allowance | too few to be listed | 14,313 | after 62 s |

A path check still fails after 2 s, so a cluster as starved as that still holds needless elections. Among fewer than four nodes nothing changes.

## Test
`a_delay_that_all_peers_share_marks_none_down_and_a_silent_one_is_still_noticed` in `node/tests/scenarios/slow_leaders.rs`.
