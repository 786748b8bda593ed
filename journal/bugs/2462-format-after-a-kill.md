# 2462. A format after a killed one erased what had been written in between

## How it showed
An [independent check](../independent-checks-of-trust-and-writes.md) killed `mount --format`, wrote 8 MiB through `parvol attach`, and mounted with `--format` again. The data was gone, which breaks C17. No release has this.

## Cause
An interrupted format leaves a mark in the first 4 KiB, and the next format took that as proof that the volume held nothing else.

## Fix
The mark accounts for what the format has written. The image is copied in batches of 60 blocks, and the mark is rewritten before each. It has the number of sectors in earlier batches, the sum of their fingerprints, and the fingerprint of each sector in the coming batch. A fingerprint covers a sector's place and bytes.
The gateway's check for a blank volume reads the written extents if the first block is a mark. If they match it exactly, the gateway erases them and the mark with one trim, which is atomic (C4). So a kill at any point leaves a blank volume or a true mark.

| Option | |
|---|---|
| Refuse, unless `--redo-format` is given | The first fix. The CSI driver must recover without an operator, so it always passed that option and kept the bug |
| The mark names the epoch that formats | A mount that is killed after it has taken an epoch, and before it has rewritten the mark, looks like another writer. So does the driver's unassignment. The volume would then need an operator |
| Every other writer removes the mark | Gateways of 0.3.0 would not |
| The mark lists the ranges that `mkfs` writes | It misses a write inside them. And they do not fit: ext4 has 1,047 on 2 TiB and 32,798 on 64 TiB |
| The gateway sends the extents, and the mount compares and erases | So many do not fit in their 64 KiB message, and the kernel cuts a long trim into pieces that a kill can part |
| **The mark has fingerprints, and the gateway compares and erases** | Chosen. It asks nothing of other writers |

## Test
`what_is_written_after_a_killed_format_is_never_erased` in `parvol/tests/mount/format.rs`. The test beside it kills two formats of an encrypted volume in a row. The unit test in `gateway/src/format_mark.rs` ends a copy at every sector, and then changes every sector.
