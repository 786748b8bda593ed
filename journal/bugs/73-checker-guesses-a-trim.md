# 73. The checker of `make faults` called a right history stale

## How it showed
A run of round 3049878610 at 161ab0e, on an overloaded machine where thousands of requests timed out, ended with "C2: a read was stale". By hand, the read was right.

## Cause
Zeroes do not name their trim, so the checker guesses that one which timed out has landed, and takes the guess back only if the violation names that trim.
Here the guess put the read before the trim, and the violation named a later write that the read had seen. The fault was the test's, not parvol's.

## Fix
The checker also tries without each such trim that overlaps the read and was in flight with it. A trim that got an error may vanish (C5), and a history
still passes only once one order of all its requests has been replayed on a plain array. The recorded history now passes.

## Test
`a_trim_that_timed_out_may_have_vanished_before_a_write_that_the_read_saw` in `faults/tests/checker`. The checker of 161ab0e rejects that history.
