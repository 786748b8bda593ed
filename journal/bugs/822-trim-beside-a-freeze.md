# 822. A trim during a snapshot made the gateway panic

## How it showed
Independent tests of the clients and of snapshots both found it. A trim covered a stalled write and a write across a border, while a snapshot's freeze was unanswered in the next chunk. The gateway aborted with `no entry found for key`.

## Cause
`Covers::choose` looked up the job of every claim beyond the border, and a freeze has a claim but no job.

## Fix
A freeze there is a reason not to cancel the write yet. It is cancelled at a later refusal, once the freeze has been answered. The trim had to wait for that chunk in any case, so this costs nothing.

## Tests
`a_trim_over_stalled_writes_waits_for_an_unanswered_freeze_beyond_the_border` in `client/tests/volume/full.rs`.
