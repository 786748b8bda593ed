# 67. A dead client's short trim was kept for its own dead write

## How it showed
On a full cluster, a client sent a write and then a short trim that covered it, and was killed. Reads of that range then waited until
there was room, and so did any trim that came after such a read. This is what [bug 33](33-stalled-short-trims.md) had left.

## Cause
A trim was never given up while a cancelled write waited for it, even if nobody waited for that write.

## Fix
It is kept only if a request that has a caller depends on it, directly or through other trims.

## Test
`a_short_trim_is_not_kept_for_the_sake_of_a_write_whose_caller_has_gone_too` in `client/tests/volume/full.rs`. Without the fix, the read never ends.
