# 2601. Deleting one backup locked the others

## How it showed
A review of the design suspected it, and an independent test of the operator's tools showed it, with no fault. It made a backup, changed the key and made another, and threw the old key away, as `rekey` allowed. It then deleted the later backup, and the earlier one never opened again.

## Cause
The new wrapping was only in the later backup's records, and a restore read those of live backups alone.

## Fix
Each wrapping has a [key record](../key-records.md), which no deletion removes. For repositories of 0.4.0, a restore also searches the records of deleted backups, and a deletion writes the key records before it removes the last of those.
A restore that is given no key takes the volume's latest wrapping. It had made a volume that only the discarded key opened.

## Test
`backup/tests/backup/keys.rs`, and `the_new_key_opens_a_backup_from_before_a_rename_when_all_later_ones_are_gone` in `parvol/tests/copies/encryption.rs`.
