# 392. One round of `make faults` reported a stale read, probably wrongly

**This bug is open.** It has no test yet.

## How it showed
Round 818846615, at 65bd300, has an `--io-timeout` of 300 ms. It failed with "C2: a read was stale: sector 131123 held Zeroes", while one node was gone. Chunk 1 begins at sector 131072.

| Sent, s | Ended | Connection | Request, in sectors | Answer |
|---|---|---|---|---|
| 52.300 | 52.452 | 1 | Write 128320..134194 | Done |
| 52.470 | 52.770 | 1 | Write 131016..131195 | EIO, and later reads show it |
| 52.535 | 52.835 | 1 | Trim 130994..131150 | EIO |
| 52.653 | 52.862 | 2 | Read 131123..131124 | Zeroes |
| 52.655 | 52.874 | 0 | Read 131002..131034 | Data from before the trim |

## Probable cause
The trim explains the zeroes if it had landed in chunk 1 and not in chunk 0, which C4 allows. No later read in the history found older data in its part of chunk 1.
But when an open trim stands in its way, the checker takes all of it as vanished (`vanished` in `check/steps.rs`), and not only its part in one chunk.

That is from reading the history and the checker. The history has not been judged again, so a fault of the system is not excluded.

## What would fix it
Guess each chunk's part of an open trim separately, with the five requests above as the test.
