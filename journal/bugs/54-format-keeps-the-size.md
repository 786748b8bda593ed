# 54. A forced format left a file at its old size

## How it showed
An independent review found it in the fixes of bugs 15 and 22. After `parvol node format --force` with a smaller `capacity`, which is how a node
says to shrink a store, the file was as long as before. The next start allocated all of it, or refused it as a sparse copy.

## Cause
The file was emptied through another descriptor, so the open disk still had the old size. The format zeroes the margin at the disk's end.

## Fix
The disk empties itself (`DirectDisk::truncate`).

## Test
`a_forced_format_makes_a_file_as_small_as_a_new_one` in `parvol/tests/disks/space_and_failure.rs`. Without the fix the file had 71 MiB instead of 15.
