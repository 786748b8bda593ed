# 867. A reload misses a replaced disk if the old one hung at the start

**This bug is open.**

## How it showed
An independent test of the store found it in 0.2.0.
A disk hangs while its node starts, and is replaced at the same path. A reload reports success, and the node stays down.

## Cause
From reading the code: what `data` leads to is noted only once the store has opened, and until then `is_swapped` says no.

## Fix
None yet. What could be tried: note the path's target before opening it.

## Tests
`testing/cases/store/hung-at-start-not-replaced.py` is expected to fail.
