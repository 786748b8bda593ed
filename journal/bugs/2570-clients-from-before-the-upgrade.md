# 2570. An NBD client from before `cluster upgrade` was unknown on another host, and overwrote its successor

## How it showed
An independent check let a client write over TCP at level 2, and raised the level. The gateway's address then moved, a successor wrote, and the first client returned and overwrote it (C3).

## Cause
Each of [2162](2162-gateway-address-moves.md)'s two records was made once, when the list changed, and counted as stored when it was not. Below level 3 the managers answered that they had stored the list, and the gateway dropped the note.
A note that a node refused, because it had yet to hear of level 3, was cancelled and forgotten.

## The fix
A record is kept until it is really stored.

| Record | While it cannot be stored | Then |
|---|---|---|
| The managers' copy | They refuse it, and the writer goes on at once | It is offered every 0.5 s, to a manager of 0.3.0 too. A gateway that starts with a file that is later than the copy offers that, and waits for no client |
| The note | Changes go on without it: below level 3, and for 0.5 s after each refusal | Changes wait for it again. If there are none, it goes to the chunk that was changed last |

The gateway could have kept the list back until it knows of level 3, which would save two calls a second at level 2. But it hears of the level after the managers do, and a writer in between would not wait for the copy.

The records follow the upgrade within about a second. A gateway that dies sooner, or beside nodes and managers that all cannot store them, still leaves only its file, as below level 3.

## Tests
`testing/compat/tests/upgrade/nbd_clients.rs`, `a_note_from_below_level_3_is_stored_once_the_nodes_can` in the node's scenarios, and a unit test in each of `cluster_copy.rs` and `client_file.rs`.
