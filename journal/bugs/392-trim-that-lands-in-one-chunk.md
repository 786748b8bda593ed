# 392. The checker of `make faults` rejected a trim that landed in one chunk only

## How it showed
Round 818846615, at 65bd300, has an `--io-timeout` of 300 ms. It failed with "C2: a read was stale: sector 131123 held Zeroes", while one node was gone. Chunk 1 begins at sector 131072.

| Sent, s | Ended | Connection | Request, in sectors | Answer |
|---|---|---|---|---|
| 52.300 | 52.452 | 1 | Write 128320..134194 | Done |
| 52.470 | 52.770 | 1 | Write 131016..131195 | EIO, and later reads show it |
| 52.535 | 52.835 | 1 | Trim 130994..131150 | EIO |
| 52.653 | 52.862 | 2 | Read 131123..131124 | Zeroes |
| 52.655 | 52.874 | 0 | Read 131002..131034 | Data from before the trim |

## Cause
These requests are legal. The trim explains the zeroes if it landed in chunk 1, and it need not land in chunk 0 too (C4, C5). No later read found older data in its part of chunk 1.
The gateway does split a trim so: at the timeout, `Job::time_out` withdraws the parts that still wait, and those already sent go on.

The checker lost the part in chunk 1. When an open trim stood in its way, it took all of it as vanished, and it never took such a guess back. It then reported what its own guess had caused.

**The five requests alone do not show that.** The old checker passes them, by putting the last read before the trim. It fails, with the same message, once a later trim and a read that follows it
force a read of the old data past the part in chunk 0. Which requests did that in the round is not known: its history was not kept, so the rest of it has not been judged.

## Fix
`check/open_trims.rs` guesses each chunk's part of an open trim or write-zeroes separately, and backtracks. It replaces both earlier rules for guessing, including that of [bug 73](73-checker-guesses-a-trim.md).
A history still passes only when one order of all its requests has been replayed on a plain array. If none is found, the report names the violation that most guesses led to.

## Tests
In `testing/faults/tests/checker`:
- `a_part_that_vanished_does_not_take_the_other_with_it` has the seven requests, and failed with the round's message.
- `the_checker_agrees_on_trims_that_were_left_open_across_a_border` compares 50,000 histories with a search of every order. The old checker rejected 83 of the 29,515 legal ones.
  The new one rejects none, and passes none of the 20,485 wrong ones. The earlier comparison had one chunk and no open trim, which is why it missed this bug and bug 73.
- `each_part_is_whole_and_so_is_all_of_a_write` and `no_part_flips` show what is still rejected: a trim torn within a chunk, a torn cross-chunk write, and a part that flips.

The round was run once more with its seed, and passed: 50 faults and 75,433 reads. A seed fixes the faults and not the timing, so that is a new history.
