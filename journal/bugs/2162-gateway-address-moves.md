# 2162. A gateway whose address had moved to another host served replaced NBD clients

**This bug is open.** What is left needs every manager to be out of reach too.

## How it showed
B replaces A as the writer. The gateway is then started on another host, under the same floating address. A reconnects, and overwrites B's data.

## Cause
Replaced clients were listed only in a file on the gateway's host ([2161](2161-lookalikes-with-the-printed-name-or-after-a-restart.md)).

## The fix
From level 3 on the metadata keeps a copy for each volume and port. A gateway reads it once it has its epoch, and merges it with its host's file, since either may be the later one. The last gateway cannot change it from then on, and refuses a new writer whom it could not record for that reason.
A new writer waits up to a second for the copy, and other connections' reads go on meanwhile. If no manager answers it goes on (C12), and the copy is stored when one does.

If the file and the copy name different writers and neither has replaced the other, the copy's is taken and the other barred. That may bar the true writer, which loses no data.

Deleting the file no longer lets a barred client write, so `attach --forget-clients` does that.

## What is left
B replaces A while no manager answers, and the gateway dies before one does. Its successor on another host then knows nothing of it. So it does after the metadata was lost or restored, below level 3, and for all but the last few hundred clients.

| Option | |
|---|---|
| B's first write waits for a manager | C12 forbids it: a client that restarts in an outage of the managers could not write |
| Relay the list through the nodes, as a handover is | It narrows the window, and a node's restart opens it again |
| Store it in the log of chunk 0 | It would close this. It needs a new kind of entry, which resyncs, snapshots and clones must carry or drop, and a stalled chunk 0 would hold up a new writer of other chunks, against C7. Not built |

## Tests
`a_gateway_on_another_host_refuses_the_replaced_clients` and the two after it in `parvol/tests/real_clients.rs`. The last is the expected failure.
