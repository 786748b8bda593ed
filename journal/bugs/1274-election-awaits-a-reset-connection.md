# 1274. A candidate waited 40 s for entries on a connection that had been reset

## How it showed
An independent test of the replication core found it, in 5 runs of 12. It came with the fix of [bug 844](844-merge-never-ends.md), and was never released.
The leader dies, and the candidate fetches writes of 32 MiB from its voter. That one connection is reset. The chunk then has no leader for 40 s.

## Cause
Each entry put the timeout off by 3 s, and 1 s for each MiB. Nothing ended that, although the voter never sends the rest.

## Fix
The timeout is put off only while bytes keep arriving on the connection that brought the entry (`node/src/peers/supplies.rs`).
Ending the wait when the connection closes would not do by itself: in the test only the sender hears of the reset.

## Cost
A link that carries nothing for 3 s starts the election again.

## Test
`a_long_entry_is_awaited_only_while_its_bytes_arrive` in that file.
