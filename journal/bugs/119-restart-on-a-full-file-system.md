# 119. A node that restarted on a full file system promised room that it lacked

## How it showed
Seed 713541000231 of the simulator, at 067fbbf, ended in [bug 75](75-full-follower-with-the-second-copy.md). A node with less than 200 KiB of room
restarted, and at once gave a leader 40 MiB of credit. The leader admitted eleven writes on the strength of it, and the node had to drop the last.

## Cause
A store counts its whole capacity as room until its file system refuses to let it grow. It did not know of that refusal after a restart, and its
node answered pings before the next one.

## Fix
A store that is below its capacity, and whose file system shows less than a segment free, tries to grow by one segment while it opens.
It does not rely on the figure alone, which is zero where it is unknown. On such a file system each start adds 1 MiB to the file, up to the capacity.
On a file system that cannot allocate, the first try shows only that, so the store tries again by writing zeroes. An independent review found that case.

A store whose file system has some room, but less than the rest of the capacity, still promises too much until it is refused.

## Test
`a_node_that_restarts_on_a_full_file_system_promises_no_room` in `node/tests/scenarios/stalls.rs`. Without the fix, the node reports its whole capacity.
`a_node_that_restarts_on_a_full_file_system_that_cannot_allocate_promises_no_room` does the same without the second try.
