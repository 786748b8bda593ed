# 727. Lists of snapshots overran the journal of a full node

## How it showed
An independent test of snapshots gave 31 volumes about 200 snapshots each, with long names, beside a full node of 16 MiB. It exited with "metadata has outgrown its reserve".

## Cause
The saved state of a volume's first chunk holds the manager's record, with the list of snapshots. That can be 48 KiB long, the reserve counts 16 KiB for a whole state, and the growth asked for no room.

## Fix
Beyond its first KiB, a record takes room in the reserve when the node accepts it (`node/src/space/records.rs`). Without room, the node keeps its old record, follows the rest of the assignment, and tries again.
A store that is short of space also checkpoints at 16 bytes for each byte of other records, not 3. That leaves room for the layers themselves, which take 9 KiB a replica at most.

## What failed on the way
The faster checkpoint alone was not enough: states of 32 KiB still stopped a full store, since two mirrors of two checkpoints are all of its 128 KiB.
Doubling the allowance of every first chunk was rejected. It does not cover the longest record, and takes room from full stores that have no snapshots.

## Cost
A full node's copy of the metadata can be out of date, like that of a node that is down, and it does not confirm a resize of that volume meanwhile. A snapshot needs two nodes with room, and a recovery takes the newest list.

## Test
`a_full_node_takes_longer_records_only_when_it_has_room` in `node/tests/scenarios/hostile/journal.rs`, and
`a_full_store_outlasts_the_most_snapshots_and_states_that_use_all_their_allowance` in `store/tests/store/full_layers.rs`.
`a_checkpoint_fits_a_full_store_of_4_tb_with_any_number_of_snapshots` in `store/src/checkpoint.rs` does the arithmetic for a large store.
