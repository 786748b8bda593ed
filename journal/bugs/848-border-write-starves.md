# 848. A write across a chunk border can wait for seconds under load

**This bug is open.**

## How it showed
An independent test of replication found it in 0.2.0.
Large reads fill the gateway's link, beside thousands of small writes a second. A write across a chunk border waited up to 13 s.

## Cause
From reading the code: if over 1,024 answers overtake the write's, the gateway cannot check it (`issued.rs`), and sends the write again.

## Fix
None yet. What could be tried: keep fingerprints back to the oldest unanswered command.

## Tests
`testing/cases/protocol/border-write-starves.py` is expected to fail.
