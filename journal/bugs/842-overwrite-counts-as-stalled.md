# 842. A write that waits for an earlier one is taken for one that lacks space

## How it showed
An independent test of the clients found it in 0.2.0.
A small write overlaps a large one that is queued for over 0.5 s. A snapshot then fails "for lack of space", and a half-closed connection is dropped with commands unanswered.

## Cause
From reading the code: the leader answers `Busy` both for a missing predecessor and for lack of room, and the gateway calls any write stalled that is refused for 0.5 s (`router/call.rs`).

## Fix
A refusal does not count while a predecessor that the command names is unanswered and has not itself been refused, for up to 30 s. Without that bound, `a_short_trim_that_was_cancelled_covers_no_write` failed: a predecessor may have been admitted and never commit. A new answer for lack of space would have needed a new level.

## Tests
`a_write_that_is_refused_until_its_predecessor_arrives_is_not_stalled` in `client/tests/volume/full.rs`; `testing/cases/clients/overwrite-counts-as-stalled.py`.
