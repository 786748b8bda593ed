# 1612. An earlier `node discard-lost-writes` gives up the writes of a later loss too

**This bug is open.**

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 1 once had that command, and has not restarted since. Later it is paused, an older disk is trusted without it, and its replica is replaced.
When it returns, `status` never names that replica, the last holder of the lost writes. Without the earlier command it is kept and named ([bug 1126](1126-mistaken-trust-goes-unreported.md)).

## Cause
From reading the manager: `is_given_up` holds for as long as the node's trust id lasts (`cluster/lost_writes.rs`), and `review` never takes a replica out of `doomed`.

## Suggested fix
Count the command only if `trusted_at` follows the replica's retirement. This has not been tried.

## Test
`known_issue_an_earlier_discard_covers_a_later_loss` in `manager/tests/repair/lost_writes.rs`.
