# 803. A takeover that was begun long ago fences a later one

## How it showed
An independent test of the operator's commands began a second takeover 70 s after a first that was waiting for nodes. The first won 11 of 24 volumes.
A takeover that had been paused for 70 s fenced a working owner as soon as it resumed.

## Cause
Each "ask again" from a manager restarted the takeover's minute. The limit was checked only between calls, and each call read the epoch anew and named that.

## Fix
A takeover names only an epoch that it has read within a minute of its beginning, and reads the clock after the epoch. It may wait for nodes for as long as it takes, but if the epoch
changes after that minute it fails, and says to repeat it.

That left the order of two takeovers that have both waited for over a minute: see [bug 807](807-an-earlier-waiting-takeover-wins.md).

## Test
`a_takeover_names_a_later_owners_epoch_only_while_it_is_young` in `gateway/src/ownership.rs`.
