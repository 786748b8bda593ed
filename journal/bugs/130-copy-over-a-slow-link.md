# 130. A copy over a slow link may never end

**This bug is open.**

## How it showed
In an independent review, in virtual time. One voter is dead, and the other follower needs a copy over a slow link. The chunk then answers nothing until the link is
faster or the dead voter returns, which breaks C7. Nothing is lost. There are two cases.
- A cross-chunk write is undecided, and the link needs more than 5 s for its first part. With 1 MiB, the copy ends at 256 KiB/s and not at 128 KiB/s.
  The largest write, of 32 MiB, therefore needs about 6.5 MiB/s.
- The link is slower than about 14 KiB/s and the copy has been interrupted once, or it is slower than about 4 KiB/s. The leader then resigns and is elected again every 8 s.

## Cause
Either side gives up an attempt to copy after 5 s without a whole message, even while bytes arrive. The pieces of a copy adapt to the link, but are no shorter than 16 KiB.
The first part of a cross-chunk write, its *intent*, is not divided at all: it goes in the attempt's last message. The intent cannot be resolved first, because that needs the follower.
With a timeout of 12 s, both of the tests below pass. Why an interruption raises the speed that a copy needs was not traced.

## Fix
None. A longer timeout would only move the bound, and would delay the recovery from a dead connection. A fix must send an intent in pieces, which changes the wire's format.

## Test
`known_issue_a_copy_never_ends_if_its_intent_takes_over_five_seconds_to_send` and `known_issue_an_interrupted_copy_never_ends_at_eight_kib_a_second`
in `node/tests/scenarios/slow_links.rs`. Both also check that the chunk serves once the link is fast. `a_copy_ends_on_a_slow_link` shows the speeds that suffice.
