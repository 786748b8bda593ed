# 130. A copy over a slow link may never end

## How it showed
In an independent review, in virtual time. One voter is dead, and the other follower needs a copy over a slow link. The chunk then answers nothing until the link is
faster or the dead voter returns, which breaks C7. Nothing is lost. There are two cases.
- A cross-chunk write is undecided, and the link needs more than 5 s for its first part. With 1 MiB, the copy ends at 256 KiB/s and not at 128 KiB/s.
  The largest write, of 32 MiB, therefore needs about 6.5 MiB/s.
- The link is slower than about 14 KiB/s and the copy has been interrupted once, or it is slower than about 4 KiB/s. The leader then resigns and is elected again every 8 s.

## Cause
Either side gives up a pass after 5 s without a whole message, even while bytes arrive.
- The first part of a cross-chunk write, its *intent*, went undivided in the pass's last message. It cannot be resolved first, because that needs the follower.
- A pass began with 64 KiB in flight. When it failed, as it does when its leader is elected again, those stayed queued on the link. The next pass timed out behind them, and left its own.

## Fix
An intent goes in parts, under the same window as the pieces, and the follower keeps them in memory until the end. A pass begins with one piece of 16 KiB in flight,
and does not time out while the pieces of an earlier one are arriving.
A link must still carry that much in 5 s, as it must for a page's entry. A longer timeout would only have moved the bounds, and delayed the recovery from a dead connection.

## Test
`a_copy_ends_although_its_intent_takes_over_five_seconds_to_send`, down to 24 KiB/s, and `an_interrupted_copy_ends_at_a_few_kib_a_second`, down to 6 KiB/s, in `node/tests/scenarios/slow_links.rs`.
