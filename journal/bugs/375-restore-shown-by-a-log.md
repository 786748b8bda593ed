# 375. A gateway vouched for a leader that knew that both had been restored

## How it showed
In a scenario for the fix of [271](271-owner-restored-with-its-leader.md). The gateway and the leader A are resumed, and the disk of B, which holds the forgotten write, hangs.
A compared logs with B, found that it had been restored, and stepped down. The gateway then vouched for it. After 4 s without B's vote, A and C elected a leader, which served the old data.

## Cause
Only cookies made a node testify to a restore. No ping had passed since the snapshot, and the clock had lost under 1 s, so they showed nothing. What the logs showed stayed within one group.

## Fix
A replica that learns of its own restore tells its node, which testifies as it does after a foreign cookie. The gateway's session ends, so the chunk waits for B.

## Test
`the_holder_is_heard_although_it_has_restarted_or_its_disk_hangs` in `node/tests/scenarios/shared_machines.rs`.
