# 2764. A group's restore could not be repeated once its source had a new key

## How it showed
An independent check of the fixes of keys interrupted a restore of two volumes after the first. The source then got a new key and a backup, and the repeat said that the name was taken. It lost nothing.

## Cause
A finished volume had to have the very wrapping that the restore would give it now, and without a key that is the repository's latest.

## Fix
The same data key is enough. If the wrapping differs, a key from `--key-file` must open it, and otherwise the command warns that the volume keeps its key.

## Test
`a_restore_of_a_group_is_repeated_after_its_source_has_got_a_new_key` in `parvol/tests/copies/encryption.rs`.
