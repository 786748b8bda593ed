# 1152. A trim across a chunk border can land in part

## How it showed
The manual of 0.2.0 stated it as a limit, and an independent reading counted it as a torn write. After a takeover, one chunk read as zeroes and the other had the old data.

## Cause
Each chunk got its piece of a trim or write-zeroes as a command of its own. Only a write had two phases.

## An attempt that was not kept
In [atomic-short-trims.patch](../atomic-short-trims.patch), a trim of up to 32 MiB that crosses a border follows a write of zeroes, which is atomic, and itself only frees the space. If that write stalls for lack of room, it is dropped. That needs no new message or record.

It passed the test below, random trims across borders, and 249 of 250 new seeds; the other fails without it too. But the simulator's fixed seed 69 then stalled. With one replica full and another untrusted and losing large packets, a write that nobody waited for never ended.
It is not known whether the patch causes that stall, or only leads the seed to an older one. It does put data into the logs of full chunks, where a trim must need no room (C11).

On later code seed 69 passed with it. It was still not kept, since any refusal of half a second drops the zeroes, also during an election.

## Fix
At level 2 a trim has [two phases](../../docs/internals/protocol.md#cross-chunk-writes) too, with intents that have no payload and need no room. They form a chain: the last chunk decides, and each chunk passes that on to the one before as it resolves.
So a chunk still holds one intent and one decision, however long the trim is. A takeover, a reader and a salvage each follow the chain.

Noting the trim in its first chunk, for the next owner to repeat, would have been less code. By reasoning, a reader would still see a part, and one chunk that was set back could wipe the others.

The change leads the simulator's seeds elsewhere, and on top of commit ced36624 seed 98 then stalled, over 20 s after its last such trim was sent. A follower had blocks from a leader whose term history was never sealed, so it could not be mended.
The third replica was full and log-only, so it could not be reset either, and writes waited, much as in [bug 705](705-diverged-replica-waits-for-the-third.md). The seed passes on later code, but nothing shows that this cause has gone.

## Cost
A trim of n chunks takes 2n - 1 commits in turn, where it took n at once. It waits for all its chunks, and so does whatever overlaps it. That led to bugs [1580](1580-trim-frees-nothing.md) and [1583](1583-trim-holds-up-healthy-chunks.md).
There are two new commands and a new stored kind of intent. Level 1 keeps the old behaviour.

## Tests
`a_trim_across_borders_lands_wholly_or_not_at_all` in `client/tests/volume/ownership.rs`, `a_reader_needs_no_owner_to_resolve_a_trim_across_borders` in `sim/tests/readers.rs`, and `a_trim_of_three_chunks_is_whole_or_absent` for the salvage.
The simulator and the checkers of `make faults` and `make audit` judge a trim as one change, also in a reader's read, unless the cluster began at level 1. The fault runner's check of snapshots does not yet look for part of a trim.
`a_reader_that_shows_part_of_an_unanswered_trim_is_caught` shows that the readers' test can fail.
