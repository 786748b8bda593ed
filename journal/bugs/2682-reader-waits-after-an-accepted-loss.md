# 2682. After an accepted loss, readers waited

## How it showed
An independent test of the core gave `--accept-loss` and stopped the owner. A read-only attachment got no answer in 30 s, while `status` said that the chunk could serve, in 4 runs of 4.

## Cause
A replica remembers what an owner that it could not serve was promised, and refuses readers without that. This outlives the owner on purpose, but the word did not reach it.

## Fix
It asks the replica's objection whether those commands were [given up](2681-accepted-loss-covers-later-writes.md). Clearing it at the word would not do, since the owner's next request sets it again.

## Test
`and_for_a_reader_once_that_owner_has_left` in `node/tests/scenarios/trust_and_owner.rs`.
