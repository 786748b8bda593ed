# 707. `node trust` covered a replica that had dropped a damaged write

## How it showed
A review of changed tests found it. A and B acknowledge a write while C is down. Both lose power, and the payload is damaged on B before its journal names it. B drops it as torn.
With A still down, `status` advised `node trust` if no disk was restored. None was, and the write was lost.

## Cause
The store knew that it had dropped something, and forgot that. B was then untrusted like any replica that has restarted. A journal that damage had cut short was only logged.

## Fix
A recovery appends a mark to the state of each chunk from which it drops an entry, or of every chunk if the journal was cut. That is in the commit which makes the drop final, so no crash separates them.
A replica that is reset marks itself too. Readmission and an owner's vouch clear the mark. The operator's trust does so only with `--accept-loss`, and `status` says that this may lose writes. The mark needs level 2.

Reporting the entry as damaged was rejected. A power cut can tear one entry on all three disks, and the election would then wait for ever.

## Cost
A write that was really torn looks the same. So after a power cut, with one node gone and no owner to vouch, the operator may need `--accept-loss` although nothing is lost.

## What it cannot see
A batch whose own header is damaged leaves a block that fails its checksum, as any free block may. So does the last journal page if both of its copies are damaged, and no batch follows.
Those are [bug 1462](1462-damage-that-passes-for-torn.md). A replica whose very creation was in the cut part of a journal was [bug 1125](1125-remade-replica-lost-its-mark.md).

## Test
`plain_trust_does_not_cover_a_replica_that_dropped_a_damaged_write` in `node/tests/scenarios/mistaken_trust.rs`, and `manager/tests/repair/lost_writes.rs`.
