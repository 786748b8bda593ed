# 610. Pages starved behind a log that outran a slower follower

No answer was wrong.

## How it showed
An independent review gave the leader a log of the full 256 MiB, where the tests of [505](505-slower-follower-under-a-flood.md) have 16. A flood of pages went at the rate of a follower's disk, 5 MiB/s.
Then a database's log began, and alone wrote about as much. No page was answered for 12.4 s, although the other two disks were mostly idle (C7).

## Cause
Urgent writes kept the follower's backlog full. Bulk writes were still promised an eighth of that backlog, but held all of it at first. So none was admitted until the follower had stored the other seven eighths, 56 MiB.

## Fix
Bulk writes are also promised an eighth of the follower's rate (`node/src/resync/flow_control.rs`). The longest wait in that run is now 0.5 s, and the follower stays in sync.

The same review found that a log can wait here, which the documents had denied. Its first write to a new file is bulk if it is over 8 KiB, and takes its turn with the flood.
Before the fix, a log that moved every 4 MiB waited up to 1.3 s each time. That rule is unchanged, and the documents now state it.

## Test
`pages_go_on_when_a_log_alone_outruns_a_slower_follower` in `node/tests/scenarios/slower_followers.rs` fails without the fix.
