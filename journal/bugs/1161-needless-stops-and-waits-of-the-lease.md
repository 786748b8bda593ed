# 1161. A mount's lease causes needless stops and waits

**This bug is open.**

## How it showed
In an independent test of the fix of [789](789-cut-off-host-answers-from-its-cache.md). The causes come from reading the code.

| What happened | Cause | What could be tried |
|---|---|---|
| A writer of two mounts ran under `runuser`. After an outage, `runuser` stayed stopped | Only one sentinel can trace the writer. The other sends SIGSTOP, and `runuser` then stops itself | Send none while the tracer is a sentinel. The writer would then run for a moment if only that sentinel's lease is renewed |
| After one takeover from a mount, every later takeover between NBD gateways waited 7 s | "(after a mount)" is always passed on | Drop it once the owner has served |

The test also saw a second signal kill the suspended writers. Since [1153](1153-cut-off-leaves-writers.md), that is intended, and a second signal no longer leaves a writer of two mounts stopped.

## Test
`known_issue_every_takeover_after_a_mount_waits` in `parvol/tests/mount/lease.rs`.
