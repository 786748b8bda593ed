# 880. A mount's limit on dirty data does not follow it to smaller nodes

**This bug is open.**

## How it showed
An independent test of the mount found it in 0.2.0.
A replica of a mounted volume moves to a much smaller node. The mount may then hold more dirty data than that node's reserve.

## Cause
Verified: only the first gateway's `reserve_bytes` is used.

## Fix
None yet. What could be tried: report it with each layout and each new gateway.

## Tests
`testing/cases/mounts/dirty-limit-is-never-renewed.py` is expected to fail.
