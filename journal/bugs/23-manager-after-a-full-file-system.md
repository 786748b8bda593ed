# 23. One ENOSPC disabled the manager until someone restarted it

## How it showed
After the file system of `manager.redb` had been full for a moment, every command failed with "Previous I/O error occurred". The process stayed up.

## Cause
redb refuses all use after an I/O error, and the manager opened the file once.

## Fix
Any error closes the file, and the next use opens and verifies it again. The manager already gave up its seat after a failed transaction, so it then
loads its state anew, which also settles whether that transaction took effect.

## Test
`a_manager_works_again_by_itself_once_its_file_system_has_room` in `parvol/tests/metadata.rs`. Without the fix, the manager never answers again.
