# 66. A long chain of cancelled trims overflowed the gateway's stack

## How it showed
On a full cluster, thousands of short trims of one range stalled, and each was cancelled for the next. When a long trim covered the
last, the gateway aborted. The fix of [bug 33](33-stalled-short-trims.md) brought this in, and an independent review found it.

## Cause
The end of a trim ended what it covered by recursion, which had been one level deep until trims could cover trims.

## Fix
It uses a list.

## Test
`the_longest_chain_of_cancelled_trims_ends_with_its_last` in `client/tests/volume/full.rs`. Without the fix, it overflows a stack of 2 MiB,
which is what a mount's gateway has.
