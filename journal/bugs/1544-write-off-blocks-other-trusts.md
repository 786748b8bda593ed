# 1544. After a recovery, one replica that was written off kept `node trust` from its whole disk

## How it showed
An independent test of the fix of [bug 1241](1241-trust-after-a-recovery-revives-a-disk.md) left it as a lead, and it was never released. Two chunks wait for a trust, and the disk that each needs holds a dropped replica of the other. Both trusts were refused for good.

## Cause
A node spec could only give the operator's word to all of a disk's replicas, or withhold it.

## Fix
From level 2 on, the word names the chunks that it must not reach (`ScopedWord`). The trust is still refused if only such replicas wait for it, and at level 1.

## Cost
None.

## Tests
`a_replica_that_was_written_off_keeps_no_trust_from_the_others_on_its_disk` in `manager/tests/repair/recoveries.rs`, and the step with this number in `node/tests/scenarios/replaced_disk.rs`.
