# 1981. The trust that `status` advised was refused for a node that kept a replaced replica

## How it showed
On real processes: two power cuts of four servers, each with one missing afterwards. The first returned after its replicas had been rebuilt, and kept the old ones ([1126](1126-mistaken-trust-goes-unreported.md)).
After the second cut, the advised command was refused until the operator had destroyed those.

## Cause
A replaced replica must never vote again, and the manager refused the whole node to make sure of that.

## Fix
The word names those replicas as exceptions, as it already did for others that were written off.

## Test
`replace_after_a_trust` in `manager/tests/repair/lost_writes.rs`.
