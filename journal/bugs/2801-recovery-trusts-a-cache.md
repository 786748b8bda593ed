# 2801. A recovery took a failed write for durable, because a cache still had it

## How it showed
An independent test of the store put three nodes on virtual disks with a host's page cache. The storage below failed writes for a moment, the nodes stopped, and they were started again.
They found the failed write, acknowledged it, and health was ok. Once the caches were dropped, no disk had it.

## Cause
A recovery took one successful sync as proof that all it could read was durable. Linux marks a page clean when its writeback fails, so no later sync writes it.

## Fix
A store starts nothing after a failure, so only what was in flight can be in that state: batches, one commit and one superblock. Every recovery now writes those again before its own commit:
the payloads that it salvages, both copies of the last commit in turn, and both superblocks in turn. It cannot know whether a write failed, since the process may have been killed before it heard.

They are written in place, with the bytes that passed their checksums, so a torn write changes nothing. Copying them to new blocks lost: a full store has no room for that.

## Cost
Two syncs and two synced writes more for each start, and the writes of the last 20 ms or so. A running store does nothing new.

## What it does not cover
A disk that reports a write as durable and gives its error to another. A commit may then name that write, and it reads as damaged once the cache has gone.

## Tests
`store/tests/store/failed_writes.rs`, on a virtual drive that has this fault, and the planted fault `RecoveryTrustsCache`.
