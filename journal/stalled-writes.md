# Cancelling stalled writes

## The problem

A chunk without room refuses writes, and the gateway repeats them for ever, because a command that has a number
cannot be withdrawn. Whatever overlaps them waits (C3). So the obvious way to free a full cluster did not work: fill a
volume with fio, kill fio, and discard the volume. The trim waited for the writes, and they waited for its space. On three
nodes of 256 MiB the discard had not returned after 15 s, nor had a write after it.

## Options

- **Let the trim go first.** The write would then land over the trim, against C3. Rejected on paper.
- **Fail a stalled write with ENOSPC when a trim overlaps it.** This also handles a trim that covers only a part. But a
  refusal does not say that the disk is full, and an error can take a database down (C7). Rejected on paper.
- **Send a trim in the write's place.** It needs no new operation. But if the real trim were then fenced, a part of it
  would have taken effect, against C4. Rejected on paper.
- **Cancel a write that a later trim covers, and acknowledge it with the trim.** This was the first plan. Alone, it leaves a
  killed writer's requests in the gateway, where they hold up reads and partial trims and keep their memory.
- **Cancel a write that nobody waits for.** An unacknowledged write may vanish (C5), so this needs no trim at all. Alone, it
  does nothing for a writer that is still connected.

The last two are both built, on one mechanism ([protocol.md](../docs/internals/protocol.md#cancelled-writes)). The gateway decides
each time that a stalled write is refused, so a write that is never refused takes the same path as before.

A cancellation must keep the write's range although it changes nothing. When it was given an empty range as an experiment,
the model's walk of seed 16 read an older write over a newer one.

## What else waited behind stalled writes

| Cause | Change |
|---|---|
| A refused read or trim paused as long as the chunk's refused writes: 10 ns for each of their bytes, up to 2.7 s. | Requests without a payload have a pause of their own, of at most 400 ms. |
| Four connections could take all 4,096 places with writes. | Writes get 3,072. |
| Writes that passed a stalled one could use up the window of command numbers. | The last quarter is kept for trims. |
| A closed connection's reads stayed, and later trims waited for them. | They are dropped. |
| A close went unnoticed while the connection's inbox was full. | A connection that waits for room is closed once its socket reports the hang-up. |

## Measured

Three nodes of 256 MiB, one chunk, the development build, and a machine that was busy with other work. fio wrote until it
stalled, and 4 s later qemu-io discarded the chunk. Each figure is one run, and includes starting qemu-io.

| fio | Discard, fio killed | Discard, fio waiting |
|---|---|---|
| 16 sequential writes of 1 MiB | 0.6 s | 0.7 s |
| 8 connections, each with 64 random writes of 1 MiB | 1.5 s | 1.6 s |
| 4 connections, each with 2,048 random writes of 16 KiB | 1.1 s | 1.2 s |
| 64 random reads and writes of 64 KiB, which may overlap | 0.6 s | not within 15 s |

The last case is most likely the stated limit, a read that waits for a stalled write: four runs in which no two requests
overlapped took 0.2 to 0.3 s. Reads that overlapped nothing took 13 to 28 ms during the stalls, and once 237 ms.

3,000 seeds of the simulator passed. They cancelled 2,267 writes that nobody waited for and 102 that a trim covered.

## What failed

The test on real processes failed in 5 of 9 runs at first. Where the gateway's state was printed, the writes that blocked
the trim had never been refused: the leader had admitted them although its followers had no room. An admitted write cannot
be cancelled. Once a leader reserved room on a majority first, the unchanged test passed 8 of 8 runs.
