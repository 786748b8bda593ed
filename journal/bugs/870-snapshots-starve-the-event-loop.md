# 870. Many snapshots of many replicas slow a node, and can stop the cluster

## How it showed
An independent test of the cluster under stress found it in 0.2.0.
With 410 replicas a node and 256 snapshots, a log's median went from 0.7 to 15 ms. With about 2,000 replicas and 100 snapshots, chunks lost their leaders with no fault.

## Cause
From reading the code, and a profile agrees: each report walks every layer of every replica on the event loop (`replica/report.rs`). Late pings cause elections, which cause more reports.

## Fix
The store keeps the sizes of each chunk's frozen layers, and adds them up again only after one has changed (`index/sizes.rs`).
With 410 replicas and 256 snapshots, the script's rebuild then took 10 s, not 34 to 45 s, and the log's p99 was 9.5 ms, not 65 to 72 ms. That is one run, on a busy machine.

## Tests
`testing/cases/stress/snapshots-starve-the-event-loop.py`, and `sizes_are_added_up_again_only_after_a_frozen_layer_has_changed` in `index/sizes.rs`.
