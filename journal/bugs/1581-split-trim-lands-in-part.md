# 1581. A trim that is split to make room can land in part

**This bug is open.**

## How it shows
A trim or write-zeroes across a chunk border waits for a stalled write that cannot be cancelled. If it then times out, or its gateway dies or is fenced, only some of its chunks are zeroed.
A read-only attachment can see that part meanwhile. A trim that is acknowledged is whole. The developer who fixed [bug 1580](1580-trim-frees-nothing.md) knew of this cost.

## Cause
That fix splits the trim. The gateway takes a write for stalled once it has been refused as busy for longer than a failover takes, which mostly means full disks.

## What a fix needs
Space can be freed only once the trim is committed, and the trim must follow the write (C3). So a chunk would have to commit a trim, and later take an earlier write beneath it. That has not been tried.

## Test
`known_issue_a_trim_that_is_split_to_make_room_lands_in_part` in `client/tests/volume/full.rs`.
