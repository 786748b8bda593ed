# 2120. A leader that had forgotten a snapshot called it deleted

## How it showed
Reads of snapshots used neither witnesses nor watermarks, and were examined for that. A leader is resumed from an image of before a freeze, and the other replica that has the freeze is lost.
It answered that it has no such snapshot. The reader took that for a deletion, which ends a mount or a backup for good.

## Fix
That a chunk lacks a snapshot is a statement about its latest state. So that answer alone now passes all the checks of a reader's read: witnesses, watermark, floor and the positions of the disks.

Trusting the chunk's highest deleted id would have been shorter, and wrong: a resumed leader deletes a later snapshot on the manager's word, and then seems to be rid of the one that it has forgotten.

## Why the bytes need no such check
| Doubt | Why not |
|---|---|
| An old leader serves an old state of the snapshot. | It serves only a snapshot whose freeze it has applied, and a freeze is applied after every earlier entry. |
| A resumed leader applies the same freeze in another slot. | The owner sends a freeze once all earlier changes are answered, and no later one until it is answered. It carries `acked`, so a leader that lacks one of those refuses it. Any life therefore freezes the same commands. |
| A layer's name, which is a slot, is used again after a loss. | A reader names the snapshot's id, which the chunk's state maps to the slot. A replica with lost writes is emptied before it takes part again. |
| An incremental backup names a snapshot that the chunk lacks. | The whole range then counts as changed. |

## Tests
`node/tests/scenarios/snapshot_reads.rs`. `snapshots.rs` has the freeze in another slot.
