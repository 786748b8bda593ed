# 1921. On empty stores, a long write waits 0.3 s beside short ones

The test was wrong, and the product is unchanged.

## How it showed
`short_writes_do_not_starve_a_long_one_of_credit` allows the long write 250 ms. With all replicas up it waits about 280 ms: under two of four seeds before [witnesses](../witnesses.md), and under all four with them.

## Cause
The third node's file system had room for 64 MiB, which the load filled after 0.14 s. Until then a long write got its credit within 3 ms.
The one wait began when that follower answered that it was full. Writes then [wait a quarter of a second](../../docs/internals/protocol.md) by design. It took 195 to 282 ms under four seeds, so the limit of 250 ms was met by luck.

## Tests
`short_writes_do_not_starve_a_long_one_of_credit` in `node/tests/scenarios/standby.rs` now gives that node room. `a_long_write_goes_on_soon_after_short_ones_have_filled_a_follower` keeps the former setup.
