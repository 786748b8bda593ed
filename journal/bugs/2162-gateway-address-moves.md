# 2162. A gateway whose address had moved to another host served replaced NBD clients

**This bug is open.** It is left below level 3, and for all but the last 8 replaced clients once the metadata is lost too.

## How it showed
B replaces A as the writer. The gateway is then started on another host, under the same floating address. A reconnects, and overwrites B's data.

## Cause
Replaced clients were listed only in a file on the gateway's host ([2161](2161-lookalikes-with-the-printed-name-or-after-a-restart.md)).

## The fix
From level 3 on the metadata keeps a copy for each volume and port. A gateway reads it once it has its epoch, and merges it with its host's file, since either may be the later one. The last gateway cannot change it from then on, and refuses a new writer whom it could not record for that reason.
A new writer waits up to a second for the copy, and other connections' reads go on meanwhile. If no manager answers it goes on (C12), and the copy is stored when one does.

If the file and the copy name different writers, their versions decide ([2572](2572-outdated-copy-bars-the-writer.md)).

Deleting the file no longer lets a barred client write, so `attach --forget-clients` does that.

## The second fix: a note in a chunk
The copy left this: B replaces A while no manager answers, and the gateway dies before one does.

A takeover hears from every chunk, so a record in *any* chunk reaches every later owner. Each list now has a version, and a *note* of 48 bytes: the writer's hash, and a Bloom filter of the last 8 replaced clients and of all that the managers have not confirmed.
No further change leaves the gateway until one chunk has committed that note. It is sent to each chunk that a change waits for, so it is stored as soon as any of those changes could be (C7), and it needs no manager (C12) and no room (C11).
It is part of the chunk state, which resyncs carry and which snapshots and clones do not have. The answer to a fence brings it, and the new gateway uses it if it is later than both its file and the copy.

A change of writer costs one more round trip and one entry. Other writes cost nothing more, and a mount or a Unix socket leaves no note.
The filter can bar a new name by mistake, and never lets a replaced one through. By calculation that is 1 name in 170,000 with 8 members, 1 in 50 with 30, and most with 100. That takes so many replacements without a goodbye in one outage, or [in several](2573-filter-fills-across-outages.md). `--forget-clients` clears it.

| Option | |
|---|---|
| B's first write waits for a manager | C12 forbids it: a client that restarts in an outage of the managers could not write |
| Relay the list through the nodes, as a handover is | It narrows the window, and a node's restart opens it again |
| Store it in chunk 0 | A stalled chunk 0 would hold up a new writer of other chunks, against C7. I first took that for a conflict of the promises, but nothing needs the chunk to be a fixed one |
| Send the note to every chunk | It would wake thousands of idle chunks at each change of writer |
| A gateway whose predecessor died refuses whom it cannot tell from a replaced client | That is everybody, since the unrecorded clients may have any name. No client would outlive the move of an address |
| **A note in whichever chunk is written next** | Chosen |

A node that has not heard of level 3 refuses a note. The gateway then cancels it as it would a write, since no manager may be there to tell that node, and sends it again later ([2570](2570-clients-from-before-the-upgrade.md)).
The model has no notes: to the protocol a note is a command without a range, like `Abort`.

## What is left
| Case | Why |
|---|---|
| Below level 3 | 0.3.0 can store neither the copy nor a note |
| The metadata is lost or restored, the address moves, and a client returns that was replaced more than 8 replacements ago | The note has a fixed size, and a fuller filter bars more new names. Storing the whole list in the chunk would close this. It would make each saved chunk state up to 24 KiB longer, and was not built |
| The address moves, and a client returns that was replaced hundreds of replacements ago | Any list has a bound. The host's own has 4,096 |

## Tests
`a_gateway_on_another_host_refuses_the_replaced_clients` and the five after it in `parvol/tests/real_clients.rs`. The last is the expected failure. `node/tests/scenarios/client_notes.rs` has power cuts, resyncs, a stalled chunk and an upgrade.
