# Overlaps: one array for each chunk, and no dependency graph

## The problem

Hot pages overlap all the time, so overlapping writes are pipelined by naming their predecessors.
Reads and border writes must wait instead. With an I/O timeout, a request that waits can also leave
the middle of the queue, for as long as a stall lasts.

## Options

- **An interval map of each range's last writer and its readers.** It is logarithmic, but it keeps
  only the last link of each chain. A request that times out must then stay as a ghost to pass on what
  it waited for. Ghosts pile up without bound during a stall, and a ghost that crosses a border would
  carry the stall into a healthy chunk. Rejected on paper.
- **All pairs, with explicit edges.** Withdrawal is exact, but a stalled hot page makes a number of
  edges that is quadratic. This is the twin that the property test compares with.
- **An array in order of issue, scanned backwards.** A claim that must wait remembers one obstacle and
  scans again when that moves. Any claim can leave at any time. Each scan is linear, in one chunk's
  claims, of which there are at most a few thousand and usually a few dozen. Chosen.

## What it costs

fio's NBD engine, 64 in flight, Zipf 1.1 within 256 MiB so that many writes overlap, fresh random
data, through the real gateway without polling, to a stand-in node that checks each frame and stores
nothing. Three runs of 3 s, on a machine that was compiling (load 6 of 32).

| Write | Writes/s | Gateway CPU per write, user | kernel |
|---|---|---|---|
| 16 KiB | 62,800 to 81,500 | 2.0 to 2.3 µs | 9.1 to 11.3 µs |
| 4 KiB | 126,000 to 145,000 | 1.6 to 1.8 µs | 5.1 to 6.0 µs |

All of our code, checksums included, is a fifth of the thread's time. The rest is the sockets, so a
cleverer tracker could gain little.

## Timeouts

A command cannot be taken back, so one that has timed out keeps its memory. If a stalled chunk were
given new commands all the while, they would fill the budget and fail the healthy chunks too. So a
chunk with an overdue write gets no more writes until it answers; they wait, and time out unissued.
My first plan shut the whole chunk. That would have blocked the trims that cure a full disk, so
writes and zeroings are counted apart, and reads wait only for what they overlap.

Seven faults were planted, one at a time, in the tracker, the border write, the takeover, the timeout
and the verifier. The tests caught each of them.
