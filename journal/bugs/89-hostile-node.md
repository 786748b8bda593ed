# 89. Whoever holds a node's credential can stop the cluster

**This bug is open.**

## How it showed
One false report makes the managers decide nothing more until `parvol manager recover`. By an independent reading of the code, a node can also make its
peers exit and claim their free space, which breaks C15. It could also grow the manager's memory without bound. [security.md](../../docs/security.md#a-hostile-node) has the list.

## Cause
Old metadata and old copies of a disk are found from what single nodes report, and nobody else can check that.

## Fix
- **A node no longer exits on one peer's word.** It discards that peer's pong and logs why, which is no less safe than if the pong had been lost. It exits on the word of a manager, or of two voters of one of its groups.
  An old copy that only one peer and no manager knows for such now runs until it is restarted.
- **Under TLS, one credential no longer stops the managers.** Its node is not heard and gets no node spec, the volumes that it holds are not confirmed, and every command but a revocation or a takeover is refused. `status` asks for a recovery or a revocation,
  and a revocation ends it at once. The word of a second server stops the managers as before. Without TLS anyone can speak as any node, so there one word is enough.
  The cost: while only one server knows that the metadata is old, the manager goes on deciding about other things, as it would if that server were down.
- A manager refuses a heartbeat that would leave it with reports of more than 16,384 replicas on one node, which is eight times what a node is given, or that has overlong lists of members or peers.
- **Each credential has a budget of 128 MiB for reports of over 32 KiB** (`server/report_budget.rs`), also during a recovery. Before, it could make a manager hold 64 MiB on each of 1,024 connections.
  A report that does not fit waits unread. One that takes over 30 s to arrive is dropped, so that a dead connection keeps no share.

Having managers sign each version was rejected. It needs a new stored format, and proves nothing that a node has learnt from its peers.

- **A large promise lapses unless it is used** (`node/src/space/unused.rs`). A peer that has held more than half of a node's room for writes for 3 s in all, and whose entries have not come to a 32nd of that room, loses the promise.
  For a minute, or until they do, it is believed up to half. To an honest leader that is a lost reservation, which a restart of the follower causes too.

Three other rules were rejected on paper.

| Rule | Why not |
|---|---|
| Believe a claim only up to what was granted | An honest claim exceeds that after the follower's restart, and when its headroom pays for a log. Nor would it stop a liar, which can ask for all the room and is granted it. The test that asks shows that. |
| Any entry renews a promise | A sector every 2 s would keep a whole disk. |
| A lapse lasts until an entry comes | A leader reserves the whole log of a follower that has not joined, or nothing, so it could wait for ever. |

## What is left
Guard the nodes' keys.

| A liar can | Why that stays |
|---|---|
| stall the chunks that it leads, or fill a follower with real entries | The second looks just like a busy owner. To agree beside one liar takes four replicas. |
| hold a peer's room for 3 s in each minute | For those seconds it looks like an honest leader whose entries are on their way. A longer lapse would make that rarer, and the wait in the table above longer. |
| keep all the room of a peer that has less than about 64 MiB | An honest leader must be able to get credit for one write of 32 MiB. Having the peers take turns at it would narrow this, and **has not been tried**. |
| make a peer report that it is full | Nobody else knows what it was refused. Writes go on. Nothing has been tried. |

Two liars can hold half each. [security.md](../../docs/security.md#a-hostile-node) lists what one can tell a manager.

## Test
`known_issue_a_peer_holds_a_nodes_free_space_for_seconds` is the expected failure, for the second row above.
The three `a_peer_cannot_keep_a_nodes_free_space_` scenarios in `node/tests/scenarios/hostile/peer.rs` fail without the lapse.
The budget has `a_manager_reads_only_two_of_a_credentials_longest_reports_at_once` in `parvol/tests/security/crowds.rs`.
The other fixes have `under_tls_it_takes_the_word_of_two_servers_to_stop_a_manager` in `parvol/tests/returning_nodes`, `node/tests/scenarios/old_copies.rs`, and in `manager/tests/volumes.rs`
`a_dispute_holds_up_only_that_node_and_its_volumes_until_its_credential_is_revoked` and `a_node_cannot_make_the_manager_keep_ever_more_of_its_reports`.
