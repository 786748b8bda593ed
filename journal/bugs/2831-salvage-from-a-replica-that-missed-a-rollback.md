# 2831. A salvage undid a rollback that its replica had missed

## Who found it
An independent check of the fix for [2824](2824-salvage-undoes-a-rollback.md).

## How it showed
A rollback ended while one node was down, and the other two disks were then lost. The copy had all that the rollback had undone, listed only as possibly old.

## Cause
The command asked for the snapshot only while the rollback owned the volume. That replica had the snapshot, and no trace of the rollback.

## Fix
From level 4 the manager notes the epoch, the snapshot and the size of each volume's last rollback, and shows them as `last_rollback`. A salvage reads that snapshot from each replica that has had no later owner. The replica still has it if it has been deleted since.

The existing note of the rollback's epoch would have needed no new field. But it names no snapshot, and is dropped when that is deleted.

Nodes keep no copy of the note, so a recovery of the metadata loses it. It does not cover an earlier rollback, nor a replica whose log has a later owner and a hole in place of the rollback. C26 has these limits.

## Test
`a_salvage_has_a_rollback_that_its_replica_missed_and_keeps_the_writes_after_it` in `parvol/tests/copies/rollbacks.rs`.
