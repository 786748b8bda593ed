# 703. Copies of a chunk's disks served beside their originals

## How it showed
An independent stress test found it. Copies of three disks start at new addresses while the originals and their gateway are cut off from the manager.
A takeover succeeded and read old data, and both owners had writes acknowledged.

## Cause
A node that is silent for 5 s, and that no peer reaches, counts as moved. Three untrusted replicas then readmit each other.

## Fix
From level 2 on, the manager notes in the node's record a disk that has moved to a new address. Until that node's replica votes again, no other member of the chunk may move (`cluster/unproved_moves.rs`).
It waits, and `status` gives the `node trust` that admits it, with its condition.

A first fix kept the note in the manager's memory, and a manager that started while the second copy waited accepted it.
Asking for a trusted witness at every such move would need no state. But a node that moves beside a dead one would then need an operator, where an owner vouches today.
Two more ways past the guard were bugs [1070](1070-copies-after-a-clean-stop.md) and [1071](1071-copies-that-ask-together.md).

## Cost
Nodes that share a chunk, and come back together at new addresses, need an operator.

## What remains
Copies that take the originals' very addresses are taken for restarts, and so for old disks, of which C9 allows one at a time.

## Test
`manager/tests/repair/unproved_moves.rs`.
