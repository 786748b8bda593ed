# 109. A leader whose fault passes the path check stays while its peers are busy

**This bug is open.** It breaks C7.

## How it showed
A test for [bug 99](99-suspect-leader-that-cannot-copy.md). A leader's links to both followers carry 64 KiB on a new connection and lose longer messages, while another
chunk's writes saturate the followers' disks. A write of 1 MiB waits for as long as both last. A wrong MTU on Ethernet does not do this, since it fails the check.

## Cause
A leader that commits nothing does not resign while a peer is busy (`has_reason_to_wait` in `node/src/health/watchdog.rs`). A busy follower stops reading payloads
from its sockets, and to the sender that looks the same as a link that loses them.

## Fix
There is none. A time limit would change the leaders of a cluster that is merely busy. The follower would have to report which connections it is holding back.

## Test
`known_issue_a_leader_whose_fault_passes_the_path_check_stays_while_the_disks_are_saturated` in `node/tests/scenarios/giving_way.rs` is expected to fail.
