# 1244. `volume verify` advised emptying the only disk that had some writes

## How it showed
The test that found [bug 1241](1241-trust-after-a-recovery-revives-a-disk.md) saw it. `status` said that one node alone had the lost writes, and `volume verify` said to empty the disk of the odd one out.

## Cause
The advice had no condition.

## Fix
It is given only if `status` has no problem. That also covers a disk on which another chunk depends.

## Test
`emptying_a_disk_is_advised_only_if_the_status_has_no_problem` in `parvol/src/admin/verify.rs`.
