# 867. A reload misses a replaced disk if the old one hung at the start

## How it showed
An independent test of the store found it in 0.2.0.
A disk hangs while its node starts, and is replaced at the same path. A reload reports success, and the node stays down.

## Cause
From reading the code: what `data` leads to is noted only once the store has opened, and until then `is_swapped` says no.

## Fix
A node notes which device or directory `data` leads to before it opens it, and a reload compares with that. A node that hangs even in that lookup counts as replaced once the same lookup works.

## Tests
`testing/cases/store/hung-at-start-not-replaced.py`.
