# 2462. A format after a killed one erased what had been written in between

**This bug is open.** It is left only in the CSI driver.

## How it showed
An [independent check](../independent-checks-of-trust-and-writes.md) killed `mount --format`, wrote 8 MiB through `parvol attach`, and mounted with `--format` again. The data was gone, which breaks C17. No release has this.

## Cause
An interrupted format leaves a mark in the first 4 KiB, and the next format took that as proof that the volume held nothing else.

## Fix
`--format` refuses such a volume, as 0.3.0 does, and names `--redo-format`, which says what it erases.

## What is left
The CSI driver must recover without an operator, so it passes that option. Its users have no raw volumes, so the write would have to be an admin's.
A full fix would have the gateway's check for a blank volume give the written ranges, and compare those with the ones that `mkfs` writes. That has not been tried.

## Test
`a_mount_that_was_killed_while_it_formatted_leaves_a_volume_that_the_next_formats` in `parvol/tests/mount/format.rs` shows the refusal, and what the driver's options erase.
