# 33. A dead client's short trims blocked the trim that would free the cluster

## How it showed
On a full cluster, trims of 512 B used up the headroom and stalled. After their client was killed, a trim of the whole volume and any
read that overlapped them waited for ever.

## Cause
Only a command with a payload counted as stalled, or could be cancelled. But a short trim needs space too.

## Fix
A short trim is cancelled by the same two rules as a write, in each chunk separately. It may itself cover a cancelled write, so:
- once cancelled, it covers no further write;
- while a write that has a caller waits for it, it is not cancelled for want of a caller;
- if it is cancelled for a longer trim, the write ends as that one does.

## Test
In `client/tests/volume/full.rs`: `the_stalled_short_trims_of_a_caller_that_has_gone_hold_up_nothing`,
`a_cancelled_short_trim_and_the_write_under_it_end_with_the_trim_that_covers_both` and `a_short_trim_that_was_cancelled_covers_no_write`.
Without the fix, each waits for ever.
