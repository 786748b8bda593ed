# 728. A store whose journal had used all space could not be opened

## How it showed
After [723](723-trims-over-a-snapshot-overrun-the-journal.md) or [724](724-merge-overruns-the-journal.md), an independent test of the store found that nodes exited at every start. Only a larger `capacity` helped.

## Cause
Only a finished checkpoint frees the journal's pages, and every start resumed one that could not fit.

## Fix
Such a store gives the second copies of its journal pages to a new journal, which holds one whole checkpoint (`overrun.rs`). Replay drops the repeated trims, and small leaves then give up their pages.

## Cost
The journal has one copy during that start, and until the next checkpoint if there is room for no more.

## Test
`a_store_whose_journal_has_used_all_space_opens_with_its_data_and_lets_it_be_deleted` in `store/tests/store/full_layers.rs`. It opens two images that 0.2.0 overran, with power cuts all through the opening.
