# 1806. A store takes more disk space than `make scale` allows, so that check fails

## How it showed
In the [final check](../final-check-of-0.3.md), `make scale` stopped after its cluster of three nodes. Each store took 117 MiB, and 100 are allowed. So no larger cluster was tried.

## Cause
It is not the [standby room](../standby-room.md), which so small a store does not allocate. The stores take 83 MiB until the check times the creation of a volume.
Among three nodes that volume adds 200 replicas to each one's 400. Their reserve is then 75 MiB, a file grows to 114 MiB, and it never shrinks. From 30 nodes on the volume should add at most 20, so only the smallest size should fail.

## Fix
At the peak the reserve was 78 MiB, the contents 10 and the file's [margins](../../docs/internals/format.md#margins) 7, so there is little to spare.

| Change | A store among three nodes |
|---|---|
| None | 117 MiB |
| [An earlier attempt](1806-margin.patch) counts only 16 MiB of the reserve towards growth. It would loosen `the_file_is_several_times_its_data…` | 106 |
| **A file that is mostly reserve keeps only the fixed part of its room to grow,** and is not spread, since its reserve is free space | 100 |
| **And the journal's slack has no room of its own** in the reserve of a store with many replicas | 99 and 98 |

The slack keeps a small state from being swept all the time. It now lies in what the replicas' states leave of their allowances, and a sweep comes earlier if they use those up. So the reserve still holds the longest journal (C11).
The second change touches no store of up to 128 replicas, and the first only if its file is over 256 MiB and nearly empty. Nothing that is stored changes.

| Rejected | Why |
|---|---|
| Leave the first margin unwritten, for 5 MiB | Every start allocates the whole file again, and 0.3.0 would refuse such a file on a full file system |
| A smaller allowance for a replica that was never written | Trims and fences add to its state, and must work on a full disk |

A file grows in steps of about 5 MiB here, so single stores took 97 to 100 MiB. The check has only 1 or 2 MiB to spare among three nodes.

## Tests
`make scale`. In `store/tests/store/space.rs`, `a_file_that_is_mostly_reserve_has_little_else` and `the_states_of_many_chunks_can_use_up_their_allowances_in_a_full_store`.
