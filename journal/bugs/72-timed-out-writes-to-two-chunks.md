# 72. Writes that timed out in two chunks could fail the writes to all

## How it showed
With `--io-timeout`, two or more chunks stalled and were sent 512 MiB or 6,144 writes in all before those timed out. Every write to a healthy chunk then
got `EIO` at once, until a stalled one answered. C7 says that requests to other chunks go on. No data was lost, and reads worked.

## Cause
A write that had been sent was kept, with its data, until it was decided (C5). Memory is bounded, and any chunk may be the next to stall.

## Fix
No write is refused for this any more. A write that times out beyond the 512 MiB is cancelled, as one that a full chunk refuses is, and the gateway keeps
only its small command. It lands if an earlier copy wins, and vanishes otherwise. While 8,192 commands are overdue, each chunk may have only 16
unanswered, so a further stalled chunk adds that many. Deep queues to the healthy chunks are slower for that time.

## Test
`the_writes_that_time_out_in_two_chunks_leave_room_for_a_third` and the two tests after it, in `client/tests/volume/stalls.rs`. Without the fix, each sees a refusal.

## What did not work
Giving a chunk half of the room that is left, which was ruled out on paper. Nine stalled chunks would leave no room for a write of 1 MiB.
