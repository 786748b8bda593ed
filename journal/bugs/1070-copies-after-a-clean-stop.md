# 1070. Copies that were made after a clean stop served beside their originals

## How it showed
An independent test of the fix of [bug 703](703-copied-disks-give-two-owners.md) found it. Three nodes stop with SIGTERM and their disks are copied. They start again, cut off from the manager, and the copies start at new addresses.
A takeover read old data, both owners had writes acknowledged, and health was ok.

## Cause
The guard left out a node that the manager had seen stop. But a node starts at its old address without a manager (C12), so a stop says nothing of what runs there now.

## Fix
Every move counts (`cluster/unproved_moves.rs`). A clean stop still saves the watch of 5 s.

## Cost
Nodes that share a chunk and change their addresses together need the `node trust` that `status` gives, however they stopped. Nodes that move in turn, each once the last votes again, do not.

## Test
`a_clean_stop_does_not_prove_a_move` in `manager/tests/repair/unproved_moves.rs`. It replaces a test that demanded the exemption.
