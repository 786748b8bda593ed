# 789. A host that reaches nobody answers from its cache after a takeover

**This bug is open.**

## How it showed
The manual has stated it as a limit since [bug 168](168-fenced-database-answers-from-its-cache.md), and an independent reading counted it as a wrong answer. A mount that is cut off, or whose credential has expired, cannot learn of a takeover. Its page cache and its database answer with old data for as long as that lasts.
An independent test of the fix of [786](786-revocation-missed-or-overrated.md) showed the same for a mount that reaches the nodes, but whose grant a revocation has ended, and that reaches no manager for another.

## Cause
Nothing stops a host that has not been told to stop.

## Fix
None has been built. A lease would close it, except for a mount whose own process is paused:

- The mount keeps the time at which it sent the latest request that a chunk answered, or that a manager confirmed. After 5 s without one, it freezes its writers until the next. Killing them would turn a short outage into a dead database, against C7.
- A takeover then waits 6 s before it serves. That is the cost. `attach --force` and `volume detach` must wait too if the old owner was a mount, which the metadata does not record.

Two traps are known from reading. `sudo` and `runuser` stop themselves when their child gets SIGSTOP, so the freeze needs `ptrace` or a freezer. And PostgreSQL's postmaster has no file open, so its new backends would answer unless opens are held too, as fanotify can.

## Test
`known_issue_a_mount_that_reaches_nobody_answers_from_its_cache_after_a_takeover` in `parvol/tests/mount/takeover.rs`.
