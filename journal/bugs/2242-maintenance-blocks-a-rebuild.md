# 2242. Maintenance of one node blocked the rebuild of another, and status did not say so

## How it showed
An independent test lost one of four nodes while another was in maintenance and up. Chunks whose only other place was that node stayed on two copies, and `status` said that they were being rebuilt.

## Cause
Repair placed nothing on a node in maintenance.

## Fix
It does so as a last resort, as on a node that was failing. It does not otherwise, because a copy to a node that then stops would hold up its chunk's repair until the maintenance ends.

## Test
`a_replica_that_has_no_other_place_is_rebuilt_on_a_node_in_maintenance` in `manager/tests/repair/maintenance.rs`.
