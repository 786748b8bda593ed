# 774. Without `CAP_SYS_PTRACE` a fenced mount killed no database, and did not say so

## How it showed
An independent test of the mount found it. In a container with only `SYS_ADMIN`, PostgreSQL answered an old balance.

## Cause
A process whose `exe` could not be read was taken for a thread of the kernel.

## Fix
A writable mount with `--on-fence stop` checks its capabilities before it attaches. At a loss it logs each process that it may not examine.

## Test
`a_mount_that_could_not_kill_the_writers_is_refused_unless_it_need_not` in `parvol/tests/mount/loss.rs`, which failed before the fix.

## Cost
Such a container needs the capability, or `--on-fence wait`.
