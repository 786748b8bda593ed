# 1983. Beside a hung leader, the election after a trust could take over 2 s

## How it showed
`followers_replace_a_hung_leader_as_soon_as_the_untrusted_replica_is_trusted` failed once peers [stored positions](../positions-of-disks.md). Those writes made the hung leader find itself slow, and try to hand over.

## Cause
Only the trusted replica forgot the attempts that had failed for want of its vote, and only if it was waiting for a pre-vote. The other kept its backoff, and went on waiting for the hung leader.

## Fix
Both forget them. The election in that test went from 0.4 to 1.6 s to about 40 ms.
