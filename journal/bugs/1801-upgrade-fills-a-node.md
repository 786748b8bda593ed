# 1801. The upgrade's steps did not say that it can make a nearly full node full

## How it showed
An independent test of upgrades left 25 MiB for writes on stores of 0.2.0. The first node to be upgraded was full, and `node ok-to-stop` refused the second, in two runs of two. Writes went on. With 45 MiB left the upgrade ended.

## Cause
[Standby room](../standby-room.md) keeps 36 MiB from writes. The changelog spoke only of nodes that were full already.

## Fix
The changelog and the upgrade's steps say to make room first. The program is unchanged, so there is no test: this is a cost of standby room.
Keeping the room only from level 2 would make every such node full at once, at `cluster upgrade`, when none can go back. That would stop writes.
