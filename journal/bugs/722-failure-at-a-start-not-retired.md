# 722. A write or a sync that failed at a start did not retire the disk

## How it showed
An independent test of the store failed a disk's syncs, or its writes, during one start. The node exited, and served on that disk at the next start.

## Cause
Only the errors of a running node were noted. The first sync, which makes a crashed predecessor's writes durable, also came before the store's label was known.

## Fix
The store's own first sync is now the only one at that point, and every failed write or sync after the label is read retires the disk. Read errors have [their own error](720-read-error-cuts-the-journal.md), and retire nothing.

## Test
`a_write_that_fails_while_a_node_starts_retires_the_disk` in `parvol/tests/disks/space_and_failure.rs`.
