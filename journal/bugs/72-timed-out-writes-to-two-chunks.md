# 72. Writes that time out in two chunks can fail the writes to all

**This bug is open.**

## How it showed
With `--io-timeout`, two or more chunks stall and are sent 512 MiB or 6,144 writes in all before those time out. Every write to a healthy chunk then
gets `EIO` at once, until a stalled one answers. C7 says that requests to other chunks go on. No data is lost, and reads work.

## Cause
A write that has been sent is kept until it is decided (C5), memory is bounded, and any chunk may be the next to stall.

## Fix
Not fixed. A higher bound would only need more chunks to reach it. Without `--io-timeout`, such writes wait instead.

## Test
`known_issue_the_writes_that_time_out_in_two_chunks_can_leave_no_room_for_a_third` in `client/tests/volume/stalls.rs` sees the refusal.
