# 846. The owner of a volume of 8 TB or more can fail to vouch

**This bug is open.**

## How it showed
An independent test of replication found it in 0.2.0.
One node is down and another restarts, so that about 500 chunks of one volume stall. Most stay stalled, although the volume is attached.

## Cause
Verified by the gateway's log: a query repeats each node's testimony for up to 1,024 chunks (`vouching.rs`), and the manager reads at most 32 KiB. The failure ends the session.

## Fix
None yet. What could be tried: send each testimony once, and bound a query by its bytes.

## Tests
`testing/cases/protocol/vouch-too-large.py` is expected to fail.
