# 121. After many short trims, a full store refused the trims that would have freed its space

## How it showed
Seed 618273000251 of the simulator, at ae563af. A full follower applied about 10,000 trims of one sector, and then dropped four trims of 1 MiB
each time that they were sent. The other follower was incomplete, so they never committed. This broke C11.

## Cause
While a third of the journal's reserve is gone, a store refused every trim that ends inside a leaf with data ([bug 13](13-journal-overrun.md)).
That was meant to pass once the leaves were condensed. But short trims that come faster than compaction enlarge the leaves' pages and free nothing,
and compaction stops at half of the reserve. The store then stayed short until something was freed, and it refused the trims that would do that.

## Fix
Such a store also takes a trim that frees at least 28 KiB in the leaves at its ends. That is the reserve for the changes of the 64 trims that a replica
can have in flight, which may all count the same blocks. Blocks that a snapshot holds do not count. Nor do those of a leaf whose page cannot be read for now, which
frees nothing until it can; an independent review found that case. If those leaves are not in memory, the store
refuses the trim once and reads them. The last eight leaves that were read for this stay in memory, so that they are there when the trim is sent again.

A trim that frees less still waits until another has freed space. That is part of [bug 88](88-headroom-used-up.md).

## Test
`a_trim_that_frees_space_is_taken_after_short_trims_have_used_the_reserve` in `store/tests/store/space.rs`. Without the fix, the trim is refused.
`a_trim_frees_nothing_in_a_leaf_whose_page_cannot_be_read` in the same file has the unreadable page.

## What did not work
- Reading the leaves without keeping them. With the smallest cache they were gone before the trim came again, and the seed still failed.
- A scenario with three nodes. In over a hundred variants, the short trims never left a store that short, so the test drives the store directly.
