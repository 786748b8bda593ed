# 1162. A session with no file open answered after a takeover

## How it showed
In an independent test of the lease ([789](789-cut-off-host-answers-from-its-cache.md)). `DROP DATABASE` makes PostgreSQL's sessions close their files. One then answered a prepared query with old data on a host that was cut off.

## Cause
The sentinel suspended only processes that had a file open or mapped.

## Fix
It also treats as a writer each process that has inherited anonymous shared memory which a writer maps. Named shared memory does not count, since unrelated programs share that. [1160](1160-old-answers-despite-the-lease.md) has what remains.

## Test
`a_session_with_no_file_open_ends_with_the_writer_whose_memory_it_shares` in `parvol/tests/mount/lease.rs`.
