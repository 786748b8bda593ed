# 1401. A leader that cannot send long messages gave way in vain beside an untrusted voter

## How it showed
A developer's change to credit delayed a test's first write by one ping, and the test failed. A delay of 1 ms does the same without that change.
The leader's links pass a path check's echo but nothing longer, and the third voter has restarted and needs a resync. A write of 1 MiB was not answered in 30 s.
The leader resigned every 7 s, and no successor served. Nothing was lost.

## Cause
In a roll call, a candidate waits for each entry that a voter may have answered. A leader leaves out its own unapplied entries, but it counted every slot of the terms that it had sealed.
So once it had been elected again, its own unanswered write counted as perhaps answered. Its successor needed that write, and the link could not carry it.

## What did not work
Two changes to the watchdog: not taking a wait for credit for a full disk, and not counting again after it has replaced a connection. It fires either way.

## Fix
A leader remembers the last slot that it took over from others (`Roll::inherited`), and keeps that when it succeeds itself. Only those slots and its applied ones count as perhaps answered.
An entry that it fetches as a candidate is inherited too, since a leader that was resumed from an image may have answered it in its first life. The first draft, in the patch of [bug 1462](1462-damage-that-passes-for-torn.md), forgot that between two candidacies.
No message changes, nor does the path of a write.

## Test
`a_leader_that_commits_nothing_is_replaced_although_it_was_elected_again` in `node/tests/scenarios/giving_way.rs`.
