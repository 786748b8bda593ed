# 1505. An expired lease stopped a large database late, and missed directories and some sessions

## How it showed
Two independent tests cut a mount off and took its volume over. With 1,500 sessions, or with 400 that had 900 files open each, PostgreSQL answered for 2 to 4 s after the new host's commit. `ls` gave old names. These were part of [1160](1160-old-answers-despite-the-lease.md).

## Cause and fix

| Cause | Fix |
|---|---|
| The search began when the lease had ended, and examined one process at a time | It begins after half of the lease, examines 16 at a time, and asks for the highest priority. Those that it has found are suspended as the lease ends. It has 4.5 s where it had 2 |
| fanotify held up only the opening of regular files | It holds up directories too. The evictor gets in through its own waiting open, as in [1501](1501-waiting-open-after-a-lazy-unmount.md) |
| A session with no file open was known only by anonymous memory | System V memory counts too, if the process has inherited it |

With 1,500 sessions and a load of 100 on 32 cores, the last old answer then came 5.8 s and 6.6 s after the cut in two runs, and the new mount 7.8 s after it.

## Cost
`ls` waits while the lease has expired. A process that closes its last file just before the lease ends may be suspended with the rest.

## Tests
`a_host_without_a_lease_lists_no_directory` and `a_session_is_known_by_system_v_memory_too` in `parvol/tests/mount/eviction.rs`. The early search has none, since that would judge speed.
