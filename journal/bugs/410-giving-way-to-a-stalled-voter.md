# 410. Candidates gave way to a leader whose disk had hung

## How it showed
`make failover ARGS=hung-disk`, with holes in both followers' logs. Most chunks served again within a second, and the last after 4 to 9 s.

## Cause
The hung leader answers roll calls from memory. It had an entry that the candidate lacked, so the candidate gave way to it, before the other follower could supply that entry.
But a stalled peer gets no votes. That went on until it counted as lost, which takes 4 s for each candidate.

## Fix
A candidate gives way only to a voter that is up. It still does not merge while it lacks what the stalled one may have answered.

## Test
The last two of `consensus/tests/interleavings/giving_way.rs`. In one run each, the waits were then 796 and 775 ms.
