# 840. A snapshot of a volume with a limit can stop its log for 10 s

**This bug is open.**

## How it showed
An independent test of the clients found it in 0.2.0.
Bulk writes wait for a volume's limit when a snapshot is asked for. The log waits behind them, and after 10 s the snapshot fails.

## Cause
From reading the code: the freeze waits behind every submitted request, also those in the throttle, and later writes wait behind the freeze (`cut.rs`).

## Fix
None yet. What could be tried: put the freeze before the requests that have not been sent.

## Tests
`testing/cases/clients/snapshot-under-limit.py` is expected to fail.
