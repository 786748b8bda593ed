# 842. A write that waits for an earlier one is taken for one that lacks space

**This bug is open.**

## How it showed
An independent test of the clients found it in 0.2.0.
A small write overlaps a large one that is queued for over 0.5 s. A snapshot then fails "for lack of space", and a half-closed connection is dropped with commands unanswered.

## Cause
From reading the code: the leader answers `Busy` both for a missing predecessor and for lack of room, and the gateway calls any write stalled that is refused for 0.5 s (`router/call.rs`).

## Fix
None yet. What could be tried: let the leader say when the reason is space.

## Tests
`testing/cases/clients/overwrite-counts-as-stalled.py` is expected to fail.
