# 1468. A loop device whose file could not be followed passed for durable

## How it showed
An independent test of [bug 1301](1301-store-in-memory-behind-a-file-system.md)'s fix got a store accepted on a loop device whose file lay in memory, on an overlay with a relative `upperdir`.

## Cause
The rule for a store's file system was not applied to a loop device's file.

## Fix
That file must be found, and be a block device or on ext4 or XFS, unless `allow_any_file_system` is set. It is found by the name that the kernel gives.

## Cost
A container that sees a loop device and not its file needs that setting.

## Test
The end of `every_kind_of_store_in_memory_is_refused_by_default` in `parvol/tests/disks/memory.rs`.
