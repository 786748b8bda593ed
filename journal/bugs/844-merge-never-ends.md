# 844. An election never ends if the candidate must fetch much over a slow link

**This bug is open.**

## How it showed
An independent test of replication found it in 0.2.0.
The leader dies, and the candidate needs over about 6 s to fetch the entries that it lacks. No leader is elected, and its voter's memory grows by about 4 MiB a second.

## Cause
From reading the code: a candidate withdraws at its timeout although entries are arriving, and drops those that come later (`group/merge.rs`). Each new vote queues them all again.

## Fix
None yet. What could be tried: store fetched entries in any role, and do not withdraw while they arrive.

## Tests
`testing/cases/protocol/merge-never-ends.py` is expected to fail.
