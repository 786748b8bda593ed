# 2571. A note that was refused twice during an upgrade broke the gateway

## How it showed
An independent check let the gateway hear of level 3 before the nodes, and paused them for 60 ms as a new client wrote. The gateway then answered everything with `EIO` (C20).

## Cause
The note had been sent twice. The first refusal turned the call into a `Cancel`, so the second looked like a refusal of that, which no sound node gives.

## The fix
A refusal as invalid is ignored for a note that has been cancelled. The `Cancel` has its own answer, or is repeated.

## Test
`writes_go_on_after_a_note_was_refused_twice` in the node's scenarios.
