# 892. Eight seeds of the simulator stall, for causes that are not known

**This bug is open.**

## How it showed
The simulator found these stalls in 0.2.0.

| Seeds | What happens |
|---|---|
| 2300000002008, 2300000003882, 2300000008039 | No answers, with one node broken. |
| 2300000002417 | No answers. |
| 3300000002813, 3300000009109 | No answers, after an unnoticed restore of memory. |
| 2300000007455 | No third copy is made while a node fails in part. |
| 3300000007243 | Takeovers stall while one node drops large packets. |

## Cause
None has been traced, so they may be several bugs, or forms of known ones.

## Fix
None yet. Trace each seed on 0.2.0 first, since a change of the code can change what a seed does.

## Tests
`testing/sim/tests/known_stalls.rs`.
