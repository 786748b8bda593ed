# Where the remaining time may go

**Nothing on this page was measured or built.** It comes from reading the code at 5bad5c8, with figures quoted from [database-speed.md](database-speed.md),
[pacing-writes.md](pacing-writes.md) and [contiguous-writes.md](contiguous-writes.md). Gains are guesses. It orders the next experiments.

## The urgent path and the databases

These have since been measured: see [commit-path.md](commit-path.md).

## The disk

[writing-in-pauses.md](writing-in-pauses.md) has what was measured of `steady` and `pages`.

- Journal commits and zeroing are written from the heap, and not from huge pages.

## The deciding threads

| Suspect | Remedy |
|---|---|
| A gateway's health check, every 400 ms, counts as an awaited read and shortens the turns for 100 ms | Do not count it |
| In a cold start, pre-votes back off to 3 s and redials to 2 s | Reset both when a peer's connection comes up |

Fat LTO and one codegen unit are untimed.
