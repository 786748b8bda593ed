# 730. One replica whose state made no sense kept its whole node from starting

## How it showed
An independent review of the design found it by reading. No input is known to make such a state, so the test stores one.

## Cause
`Node::open` failed at the first state that did not decode, and blamed another version. The checks that would keep such a state from being saved ran only in tests.

## Fix
The node logs the replica, counts it as damage, and runs without it. It leaves its data alone and ignores its assignments, so it never makes an empty replica in its place. A state with a later version byte still refuses the whole node.
Held entries are checked at a start as those of peers are. Before each save, release builds check that the bytes decode to a sound state, and that a leader has applied only committed slots.

## Cost
That chunk has two replicas, and the bad one keeps its space, until the disk is replaced. Each save is decoded once.

## The review's seven possible panics
These are from reading the code.

| Assertion | Why it holds |
|---|---|
| A payload has room (two in `write_queues.rs`) | Appends, repairs and resyncs ask `has_room` or set the room aside. Compaction and leaf pages ask `may_borrow` or `has_room_to_gain`. Each leaves at least 64 blocks free. |
| Only a held entry is applied (`store.rs`), or read (`replica/info.rs`) | Effects are carried out in order, and a leader's own entries are written before any effect that needs them. A stored header that named another entry or length could have broken it, and is now refused at a start. |
| A state has at most 256 KiB (`store.rs`) | A replica's is at most about 230: 8,192 terms of 18 bytes, a record of 48 KiB, and under 40 KiB of members, commands and snapshots. A node's has room for 3,800 peers beside the longest record, trust ids and revocations. |
| A block is released no more often than it was referred to (`space/counts.rs`) | No input reaches the counts but through the index. That is tested and not proved: the random tests of the store end with no block leaked or released twice. |
| A frame's header has at most 256 KiB (`wire/frame.rs`) | The longest lists are a term history, the 8,192 extents of an answer, and the gaps that one step of a resync finds, about 8,400. None reaches 180 KiB. |

## Test
`a_node_runs_without_a_replica_whose_state_makes_no_sense_and_keeps_its_data` in `node/tests/scenarios/damage.rs`.
