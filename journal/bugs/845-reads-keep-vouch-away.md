# 845. One hung disk and one restart stop a chunk's writes

**This bug is open.**

## How it showed
An independent test of replication found it in 0.2.0.
One follower's disk hangs, and the other follower restarts. Reads are answered and writes wait, while `status` says that the chunk can serve.

## Cause
From reading the code: the gateway vouches only for a chunk that has been silent for 1 s (`router.rs`). The hung node confirms reads from memory, and each answer resets that time.

## Fix
None yet. What could be tried: count a chunk as stalled once its oldest command has waited for 1 s.

## Tests
`testing/cases/protocol/reads-keep-vouch-away.py` is expected to fail.
