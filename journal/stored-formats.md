# Freezing the stored formats

## The problem
The types in memory were the formats. postcard has no field tags, and no test pinned a byte, so a new field in `Ledger`, or two variants of `Op` swapped for the
wire's sake, would have changed what every store means while every test passed. The copies of the metadata on nodes had no version at all.

## The options
| Option | |
|---|---|
| Golden bytes alone | They notice a change, but give no way to make one |
| A second set of structs, with conversions | About 50 types, each written three times. Saving a state would clone its lists |
| serde's `remote` derive | No copies, but each `Option`, list and tuple of such a type needs an adapter, and a second version repeats every type that contains the changed one |
| A format with tags, such as protobuf | Every record changes, the journal's grow, and the old decoder must be kept anyway |
| **A table for each format, over the types in memory** | Chosen. One line for most types, no copy, and a version lists only the types that differ. postcard still encodes the numbers and strings |

Only the last was built. In a release build on a busy machine, five alternating rounds of two million:

| To encode | Derived | Table |
|---|---|---|
| a write's entry header, with its allocation | 69 to 78 ns | 62 to 76 ns |
| its `Hold` record | 71 to 72 ns | 53 to 56 ns |

The golden bytes were printed by 0.1.0's derived encodings before those were removed, so they do not come from the code that they check.

## Why the versions were raised
The store's records have not changed, and leaving it at version 5 would have allowed going back. But 0.1.0 takes a recovery record that it cannot decode for a missing one, so its
`manager recover` would have dropped volumes. The superblock is the only version that it checks before it writes.

The metadata is not rewritten at an upgrade. That would take many transactions in etcd and need its own recovery from a crash, and each value already has a format byte.

The copies on nodes needed a version that no old copy could seem to have. A chunk's begins with the length of a name, which is never 0. A node's can begin with 0, but then goes on with 0, 1 or 2.
So the prefix is a zero and a version of 4 or more.

## Found on the way
- `manager recover` took metadata for damaged if one record had a later format, and a node's copy in an unknown format for missing. It now refuses both.
- `node format` suggested `--force` for a later version's store.
- Bytes left over after a record were ignored, and so lost when it was next written. They are now an error.

## The images
The generator uses only a release's command line and NBD, so the next release can use it unchanged. The tests look inside the stores to show that each image has the state that it is named for.
That caught a wrong guess: filling a small follower does not make it incomplete. It only falls behind, until another node fails and the group needs it.

The tests keep the addresses that the images record, as a real upgrade does. New ones would make each node look as if it had been moved, which is another path.
