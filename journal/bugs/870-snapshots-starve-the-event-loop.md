# 870. Many snapshots of many replicas slow a node, and can stop the cluster

**This bug is open.**

## How it showed
An independent test of the cluster under stress found it in 0.2.0.
With 410 replicas a node and 256 snapshots, a log's median went from 0.7 to 15 ms. With about 2,000 replicas and 100 snapshots, chunks lost their leaders with no fault.

## Cause
From reading the code, and a profile agrees: each report walks every layer of every replica on the event loop (`replica/report.rs`). Late pings cause elections, which cause more reports.

## Fix
None yet. What could be tried: keep running totals, and report only the replicas that changed.

## Tests
`testing/cases/stress/snapshots-starve-the-event-loop.py` is expected to fail.
