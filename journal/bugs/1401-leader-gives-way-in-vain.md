# 1401. A leader that cannot send long messages gives way in vain beside an untrusted voter

**This bug is open.** It loses nothing.

## How it showed
A developer's change to credit delayed a test's first write by one ping, and the test failed. A delay of 1 ms does the same without that change.
The leader's links pass a path check's echo but nothing longer, and the third voter has restarted and needs a resync. A write of 1 MiB is not answered in 30 s.

## Cause
The leader resigns every 7 s, and no successor serves. The third voter stays untrusted. In the run that passes, the path is found to be down first. The rest was not traced. It may be a form of [1307](1307-seeds-that-stall-beside-a-broken-node.md).

## What did not work
Two changes to the watchdog: not taking a wait for credit for a full disk, and not counting again after it has replaced a connection. It fires either way.

## Test
`known_issue_a_leader_that_commits_nothing_is_elected_again_beside_an_untrusted_voter` in `node/tests/scenarios/giving_way.rs`.
