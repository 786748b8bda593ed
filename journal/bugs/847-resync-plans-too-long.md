# 847. A rebuild never begins if reading the leader's index takes over 5 s

**This bug is open.**

## How it showed
An independent test of replication found it in 0.2.0.
The index is not cached, and the leader's disk does about 400 reads a second. Each resync fails before its first byte, and `status` blames the new node.

## Cause
From reading the code, and the threshold agrees: a pass sends nothing while it plans (`resync/pass.rs`). Both sides give up after 5 s of silence, and the next pass starts from nothing.

## Fix
None yet. What could be tried: count planning as progress, and send a message each second.

## Tests
`testing/cases/protocol/resync-plans-too-long.py` is expected to fail.
