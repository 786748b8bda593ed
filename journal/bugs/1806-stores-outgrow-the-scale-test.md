# 1806. A store takes more disk space than `make scale` allows, so that check fails

**This bug is open.** It loses nothing.

## How it showed
In the [final check](../final-check-of-0.3.md), `make scale` stopped after its cluster of three nodes. Each store took 117 MiB, and 100 are allowed. So no larger cluster was tried.

## Cause
It is not the [standby room](../standby-room.md), which so small a store does not allocate. The stores take 83 MiB until the check times the creation of a volume.
Among three nodes that volume adds 200 replicas to each one's 400. Their reserve is then 75 MiB, a file grows to 114 MiB, and it never shrinks. From 30 nodes on the volume should add at most 20, so only the smallest size should fail.

## Fix
The check's limit is unchanged. [One attempt](1806-margin.patch) gave the reserve no margin of growth beyond its first 16 MiB. An empty store of 400 replicas fell from 79 to 66 MiB, but the check still found 114.
The second [rule of growth](../../docs/internals/format.md#growth) then decides, which keeps three times the data beside the reserve. Counting the reserve as part of that free space has not been tried, and would give about 100 MiB.

## Test
`make scale`. None in `make test`.
