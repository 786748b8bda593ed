# 2561. A chunk served old data after its two older copies had been found one after the other

It gave old data (C9, C2, C22).

## How it showed
In the case of [bug 2560](2560-second-older-copy-looks-lone.md), node 2 reached the manager at last. `status` named both disks as older copies, and new attachments were refused. But gateways that were attached or waiting read the old data.
No link need be cut: it is enough that the manager is down while the second disk starts.

## Cause
A node stopped being an older copy once all its replicas voted again. Node 1 had done that beside node 2, which nobody had checked. So the nodes never saw two older copies at once, and node 2 caught up in turn.
That raised its generation, which ended the gateways' refusal. Only the manager kept the first mark until it had heard from the other members.

## Fix
The nodes now do as the manager does. Each pong says whether a manager has checked its sender's disk since its last break. An older copy votes as soon as before, but keeps its mark until that holds for all its groups' voters.
While two voters are in that state, both drop the group's messages, and a leader refuses fences and readers. It learns of the second from the same message that raises its generation, so no read slips in between.
To the protocol this is a partition, so the model is unchanged. Nothing new is stored or waited for on disks that were not restored.

| Option | Verdict |
|---|---|
| An older copy does not catch up beside a disk that is unchecked | Not built. One restored disk and a power cut would stop the chunk for as long as the managers are down. |
| The third replica drops the group's messages too | Built, and it lost a write in seed 1412 of the simulator. The third missed the start of the elections after `--accept-loss`, and 4 s later the other two elected without its writes. |
| The manager tells the nodes to stop the chunk | Not built. The second node hears of its position first, and the chunk serves until the others have heard too. |
| Any two voters that are marked stop the group | Not built. No mark ends without a manager, so two disks that are restored in turn would stop a chunk that has lost nothing (C12). |

## What remains
- The mark is the disk's, as it is for the manager. So a second restore before the first disk has wholly caught up stops all chunks of the two, also those that had caught up. `--accept-loss` then loses nothing.
- If the manager has forgotten the second disk's position, and no peer has it, that disk [passes for current](../../docs/guarantees.md#c9-an-empty-or-old-disk-catches-up-before-it-votes-or-answers). The same check got old data that way, by killing the manager 6 s after the writes. After 17 s it was refused. That is [bug 2562](2562-new-manager-forgets-positions.md).
- After `--accept-loss` for both, they elect with the third's writes if they reach it. If it is cut off just then, for as little as 2 s, they go on as if it were down. It then keeps the lost writes, and `status` says so (`nor_do_they_elect_without_the_writes_of_a_third_in_reach_once_their_loss_is_accepted`).
- Until the second disk is found, only the positions that a gateway brings protect it, and only while that disk answers the leader.

## Test
In `node/tests/scenarios/older_copies.rs`, `their_chunk_stops_once_the_second_is_found_too_until_the_loss_is_accepted` reads a stale page without the fix.
The two tests after it show that a chunk with one older copy at a time still serves.
