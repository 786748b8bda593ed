# 841. About a hundred readers of one volume disconnect each other

## How it showed
An independent test of the clients found it in 0.2.0.
A volume has about 100 busy or 145 idle read-only attachments. They keep losing their connections, and a long read may never end.

## Cause
A volume's readers shared 144 connections at a node. One more closed the oldest, whose reader dialled again and evicted the next.

## Fix
They may have 4,096, a quarter of the node's. Beyond that the newcomer is refused and the node logs it, so those that are connected go on.

The small number had also bounded the node's memory. That now has a bound of its own: above 8 GiB for one volume's readers, the fullest connections are closed. It is checked at intervals, so it can be exceeded for a moment.

Counting for each attachment would need a new hello, whose identity a caller could invent. The cost of refusing is that a reader which takes all 4,096 keeps that volume's later readers out until it is stopped or revoked.

## Tests
`a_volumes_readers_do_not_evict_each_other` in `parvol/tests/security/crowds.rs`, and the test in `node/src/access.rs`.
