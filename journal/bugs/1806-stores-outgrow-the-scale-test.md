# 1806. A store takes more disk space than `make scale` allows, so that check fails

**This bug is open.** It loses nothing.

## How it showed
In the [final check](../final-check-of-0.3.md), `make scale` stopped after its cluster of three nodes. Each store took 117 MiB, and 100 are allowed. So no larger cluster was tried.

## Cause
Not traced. [Standby room](../standby-room.md) allocates 36 MiB in each store, which is about the growth.

## Fix
None was tried, and the check's limit is unchanged.

## Test
`make scale`. None in `make test`.
