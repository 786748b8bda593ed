# 1980. With two of three older copies dead, the advised trust did not end the refusal

## How it showed
From reading the fix of [bug 1740](1740-advice-names-a-dead-node.md), and then in a test. `status` advised `--accept-loss` for the one node that ran. Two older copies remained, so the volume was still refused.

## Fix
The command names only nodes of chunks that it would free. Otherwise `status` says to start the nodes or to salvage the volume.
A disk that waits at a new address and is known to be old is now advised `--accept-loss` too, since plain trust refuses it.

## Test
`a_salvage_is_advised_if_two_of_three_older_copies_have_died` in `manager/tests/repair/older_disks.rs`.
