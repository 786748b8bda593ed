# 574. An entry that counted as stored was still marked as being written

No answer was wrong, and nothing was acknowledged before it was durable.

## How it showed
Walks 58227, 78924 and 88734 of `make prove` broke the log's invariant that only a synced entry is acknowledged, each as a resync began.

## Cause
A follower had applied an entry past a hole before its own write of it was reported. On joining the next term it counted that slot as stored. That is sound, because its acks wait for a save that is ordered after the write.
A resync then had the slot applied again, and an unapplied slot that counts as stored must have its entry marked so. In all three walks the save had ended, so only the write's report was late.

## Fix
The rewind marks such entries as stored (`consensus/src/log.rs`). The invariant is unchanged.

The first guess was to excuse the entry while a save is pending. That passed a scenario written from reading the code, and none of the walks.

## Test
`it_is_not_acknowledged_before_it_is_synced_although_a_resync_begins` in `consensus/tests/interleavings/past_holes.rs`, and `the_walks_that_once_failed_pass` in `model/tests/proof.rs`. The scenario and the walks fail without the fix.
