# 840. A snapshot of a volume with a limit can stop its log for 10 s

## How it showed
An independent test of the clients found it in 0.2.0.
Bulk writes wait for a volume's limit when a snapshot is asked for. The log waits behind them, and after 10 s the snapshot fails.

## Cause
From reading the code: the freeze waits behind every submitted request, also those in the throttle, and later writes wait behind the freeze (`cut.rs`).

## Fix
Requests that still wait for the limit come after the cut. None of them has been sent, so C21 allows that. Their claims yield to the freeze, and wait for its answer even if the cut is given up.
A waiting request is released early only if one that stays before the cut waits for it.

Releasing the whole queue and charging for it afterwards was rejected: frequent snapshots would defeat the limit, and leave a debt of hours.

## Tests
`a_snapshot_and_the_log_behind_it_pass_the_writes_that_wait_for_the_limit` and `a_write_that_a_snapshot_has_passed_waits_for_its_freeze` in `client/tests/volume/limits.rs`; `testing/cases/clients/snapshot-under-limit.py`.
