# 1581. A trim that is split to make room can land in part

## How it showed
A trim or write-zeroes across a chunk border waited for a stalled write that could not be cancelled. If it then timed out, or its gateway died or was fenced, only some of its chunks were zeroed.
A read-only attachment could see that part meanwhile. The developer who fixed [bug 1580](1580-trim-frees-nothing.md) knew of this cost.
It failed about 1 in 250 new seeds of the simulator, such as 2518648000060, 2761925000134, 2761925000387, 2761925000886 and 2761925000892.
An independent tester also tore one on disks with room, while writes waited for a resync because the other follower had died.

## Cause
That fix split the trim. Space can be freed only once a trim is committed, and the trim must follow the write (C3), which needs that space.

## Fix
No trim is split. One that waits for a write which has been refused for 20 s, and that holds up 1 MiB or more of another chunk, fails with `ENOSPC` before it has sent anything. Other trims of its range then make room.

The 20 s give freed space time to return, and an outage of the chunk starts them again.

These were rejected by reasoning, and not built:

| Instead | Why not |
|---|---|
| Commit the trim, and take the rest of the write later | A read between the two needs the write first, and a reader would see them out of order |
| Let later trims pass the one that waits | It needs no error, but a reader could see two overlapping trims out of order, and reads would still wait |
| Fail the write | An error for a write takes a database down, and one for a trim does not |

## Cost
It is an error that 0.2.0 did not give. A stalled write that the refused trim covered has been cancelled for it, and gets `EIO`. Only a client that trims over unanswered writes can meet either.
At first, trims that overlap each other were refused in turn: [bug 1781](1781-blocked-trims-fail-in-turn.md).
At first a long resync could pass for full disks: [bug 1780](1780-trim-refused-beside-a-resync.md).

## Tests
`a_trim_behind_a_stalled_write_never_lands_in_part` and the four tests before it in `client/tests/volume/full.rs`, and one in `nbd/tests/gateway/full.rs`. The five seeds pass, though the change also leads them elsewhere.
