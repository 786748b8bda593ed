# 1480. A growth was confirmed one report late

## How it showed
`a_standby_takes_over_with_everything_that_was_decided` failed now and then, since its nodes report only once. With real nodes a resize took one heartbeat longer. 0.2.0 does not have it.

## Cause
Since the fix of [61](61-missed-move-or-resize.md), a growth also waits for the nodes of the former last chunk. The manager looked for that only when a node of chunk 0 reported.

## Fix
It keeps the unconfirmed volumes that are growing in a set, and looks at those on every report. The other unconfirmed ones, which are all volumes after a change of manager, are still found by their first chunk.

## Tests
`one_report_from_each_node_confirms_a_growth_in_any_order` in `manager/tests/volumes.rs`, and the test above.
