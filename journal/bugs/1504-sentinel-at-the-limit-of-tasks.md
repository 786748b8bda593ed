# 1504. At the limit of tasks, an outage killed writers and left readers running

## How it showed
A tester suspected it from the code, and the test below confirmed it. 0.2.0 has no lease.

## Cause
The sentinel needs a thread for each process that it suspends. Without one it killed a writer, although nobody had taken the volume, and skipped a reader.

## Fix
A thread that it starts with the mount suspends those. The others keep their own, since `ptrace` waits while a process is in `execve`, which would hold up all the rest.

## Test
`a_sentinel_at_the_limit_of_tasks_suspends_its_users_unharmed` in `parvol/tests/mount/eviction.rs`.
