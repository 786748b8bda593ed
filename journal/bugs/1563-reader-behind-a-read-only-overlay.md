# 1563. A reader behind a read-only overlay read old data

## How it showed
In an independent test, on a host that was cut off, after the new host's sync. 0.2.0 has it too.

## Cause
The search for users followed only `upperdir`.

## Fix
For an overlay that has none it follows the first `lowerdir`. An overlay reports the counts of that layer alone, so the others cannot be [confirmed](1561-killed-for-a-path.md), and remain in [1154](1154-users-that-outlive-a-takeover.md).

## Test
`a_reader_behind_a_read_only_overlay_is_suspended` in `parvol/tests/mount/eviction.rs`.
