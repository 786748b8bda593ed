# 1806. A store takes more disk space than `make scale` allows, so that check fails

**This bug is open.** It loses nothing.

## How it showed
In the [final check](../final-check-of-0.3.md), `make scale` stopped after its cluster of three nodes. Each store took 117 MiB, and 100 are allowed. So no larger cluster was tried.

## Cause
It is not the [standby room](../standby-room.md), which so small a store does not allocate. The stores take 83 MiB until the check times the creation of a volume.
Among three nodes that volume adds 200 replicas to each one's 400. Their reserve is then 75 MiB, a file grows to 114 MiB, and it never shrinks. From 30 nodes on the volume should add at most 20, so only the smallest size should fail.

## Fix
The check's limit is unchanged. [One attempt](1806-margin.patch) counts only the first 16 MiB of the reserve towards either [rule of growth](../../docs/internals/format.md#growth), since the rest is free space.
A store then took 106 MiB, and 114 with only the first rule changed. Among 30 nodes it took 78, and the check passed.
The patch is not applied, since it does not fix this and would loosen `the_file_is_several_times_its_data…`.

No rule of growth is likely to suffice. The reserve is about 78 MiB, the contents about 10, and the file's [margins](../../docs/internals/format.md#margins) 7, which leaves 5 for room to grow. The patch keeps up to 10.5, and would keep 6.5 if no reserve counted.
Counting none, and leaving the first margin of a new file unwritten, should give about 97. That was not tried: it changes the operations of every format, and so the timing of every seeded test.

## Test
`make scale`. None in `make test`.
