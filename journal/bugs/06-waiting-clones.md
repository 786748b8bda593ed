# 06. A waiting clone replaced the running node

## How it showed
An image of a node that was started by mistake at another address was told to wait, and kept asking. As soon as the manager
restarted or missed the real node for 3.5 s, the clone was accepted and the real node exited. With clones of a chunk's three
nodes, the volume went back to the time of the image. A blank disk with a running node's id took that id in the same way.
A clone that started while no manager answered did not even wait: its peers took it for the later copy.

## Cause
The manager took its own silence for proof that the node had gone, and a refusal was remembered nowhere.

## Fix
- A newcomer at another address is accepted only after the manager has watched for the node for 5 s of the newcomer's unbroken
  asking, with no peer reaching it. A paused or new manager starts that count again (`manager/src/cluster/claims.rs`).
- A refused process records that in its own store and exits, so restarting it does not help, with or without a manager.
  `parvol node run --replace` is the way back.
- A store whose address and trust id have both changed waits for a manager.

A move after a crash now takes 5 s longer. A duplicate that starts for the first time while the node is down, or is cut off from
the manager and from every peer that reports, cannot be told from a move, and is accepted. [Bug 46](46-old-copy-stops-the-running-node.md)
is about an old copy that starts at the address that it last had.

## Test
`a_duplicate_is_not_accepted_because_the_manager_has_missed_the_node` (`manager/tests/repair/duplicates.rs`) was answered `Current`.
In `parvol/tests/disks/copies.rs`, `a_blank_disk_that_was_refused_a_nodes_id_stays_refused`,
`a_refused_copy_replaces_the_original_only_if_told_to_and_the_original_then_stops` and
`a_clone_that_starts_while_no_manager_runs_does_not_replace_the_node` saw the duplicate serve or go on running.
