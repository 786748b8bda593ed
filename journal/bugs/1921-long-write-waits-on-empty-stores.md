# 1921. On empty stores, a long write waits 0.3 s beside short ones

**This bug is open.** It loses nothing.

## How it showed
`short_writes_do_not_starve_a_long_one_of_credit` allows the long write 250 ms. With all replicas up it waits about 280 ms: under two of four seeds before [witnesses](../witnesses.md), and under all four with them.

## Cause
Not traced. The stores' files are still growing, so they have few blocks to promise. The time fits a write that is parked for 200 ms, refused and sent again.

## Test
`known_issue_nor_do_they_while_all_replicas_are_up` in `node/tests/scenarios/standby.rs`.
