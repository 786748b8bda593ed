# 15. A client's bytes passed for a RAID or LUKS header

## How it showed
A client filled its volume with copies of a RAID superblock. At the next boot udev gave the nodes' devices to mdadm, and no node could
start. With one damaged superblock, a node also advised erasing its own store, because wipefs found a signature in it.

## Cause
Every block but the superblocks could hold a payload, also those at the two ends where these tools look.

## Fix
The blocks lie between two [margins](../../docs/internals/format.md#margins): 5 MiB at the start, and at the end 2 MiB of a file or 32 MiB of a device.
A file grows by making a new last margin, so it has one at every moment. A device that leaves too little room for one is refused.
A signature that the node finds beside a damaged superblock is now really somebody else's. The cost is those 7 or 37 MiB.

Scrambling the payloads would need no margins. It would cost a second pass over every byte, and nobody could find data in a store by eye.

## Test
`store/tests/store/margins.rs`, and `clients_bytes_are_never_taken_for_a_signature` in `parvol/tests/disks/devices.rs` on a loop device.
Before the fix each found data within the margins.
