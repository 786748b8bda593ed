# 77. A damaged entry beside a full candidate stalls the election

## How it showed
About one in 40,000 of the model's walks that are short of space ([36a](36a-failing-walks.md)). All three voters are up, and none is elected.
This breaks C7 and C11.

## Cause
One voter holds the only copy of an entry that its own lineage keeps, and that copy is damaged, so it cannot win. The next in line has no room
for the entries that the third would supply.

## Fix
The earlier merge was never sealed, and the votes can show that. If every other voter is trusted, and none has accepted a later term history than the damaged entry's own, then none ever will accept that merge.
So the candidate merges the entry's term again, by the usual rules (`merge_again` in `group/merge.rs`). They drop the entry only if a majority never had it. What the first merge dropped stays dropped.
It does not do this while a change of members is pending. No message or record has changed.

We had first judged that the argument for safety forbids this. It protects only what is applied or sealed.
Another idea was to let the full candidate give its entries to the third voter, which could then win. A full node has usually released them.

Walk 2,000,305,818 once ended in a similar state. It passed before this fix too, so it shows nothing now. A candidate that lacks room although no entry is damaged is [bug 88](88-headroom-used-up.md).

## Tests
`a_damaged_entry_that_only_an_unsealed_merge_has_kept_is_dropped` in `model/tests/scenarios/full.rs` was the expected failure. `a_damaged_entry_that_a_merge_has_kept_waits_for_every_vote` has one voter absent.
