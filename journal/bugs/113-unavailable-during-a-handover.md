# 113. Health said unavailable while a chunk changed leaders

## How it showed
The audit's part `moves-health` samples `parvol status` ten times a second while replicas move and no fault strikes. Some samples said unavailable,
"waiting for a leader to be elected", although every request was answered promptly. This breaks C18.

## Cause
A leader hands over in milliseconds, but nodes report once a second and not together. Between the old leader's report and the new one's,
the manager knew of no leader, and took that for a stall.

## Fix
For 3 s after a report has ended a chunk's service, a chunk that lacks only a leader is *unknown*, and `status` says that it is changing leaders
(`manager/src/cluster/handovers.rs`). A missing majority, and a gateway that reports a stall, still make health unavailable at once. Only the views changed, and no decision.

## Test
`a_chunk_is_not_unavailable_between_the_reports_of_its_old_leader_and_its_new_one` in `manager/tests/health.rs`, and the audit's promise 60. Both fail without the fix.
