# 131. The simulator could wait for ever to create a volume

## How it showed
Seed 890136000067 never ended. The fault was the simulator's.

## Cause
Two of the four nodes were drained, and the last volume was gone after the metadata had been set back. The manager rightly refused to create a volume on two nodes.
The simulator tried again without a limit, and would have ended the drains only afterwards.

## Fix
Before it creates that volume, the simulator ends the drains if they leave fewer than three nodes. It fails the run after 100 attempts, which take five minutes of virtual time.

## Test
`a_volume_is_created_after_two_of_four_empty_nodes_were_drained` in `sim/src/metadata.rs` fails if the drains stay.
