# 880. A mount's limit on dirty data does not follow it to smaller nodes

## How it showed
An independent test of the mount found it in 0.2.0.
A replica of a mounted volume moves to a much smaller node. The mount may then hold more dirty data than that node's reserve.

## Cause
Verified: only the first gateway's `reserve_bytes` is used.

## Fix
Each gateway reports the reserve when it is ready and when it changes. There was a second cause: a layout that came as a list of changed chunks kept the old reserve. It now takes the smaller of the two.

## Tests
`the_limit_on_dirty_data_follows_the_volume_to_a_smaller_node` in `parvol/tests/mount/memory.rs`.

## Cost
After a move to larger nodes, the limit may rise only with the next gateway.
