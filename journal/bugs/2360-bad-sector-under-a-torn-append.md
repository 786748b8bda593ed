# 2360. One bad sector under a torn append kept a whole store shut

## How it showed
A change to pacing made seed 113 of `the_store_matches_its_twin_and_comes_to_rest_when_index_pages_are_lost` fail: recovery refused the store for an unreadable block.

## Cause
We had guessed that both places of the journal's next page were bad. A trace showed the journal whole, at blocks 771 and 890, and the error at block 37, where a lost page of the index had been.

A bad sector is freed like any other block, and stays bad until a write reaches it. A payload was placed on it, and the crash let only the batch's header land. Recovery then could not read a payload that
only a header named, and refused at every attempt. Nothing was overwritten, but the disk had to be replaced and all its replicas rebuilt.

## Fix
The search for the last appends has one rule for headers and payloads. At the last of the six attempts, a block that fails every retry while its neighbour can be read is a bad sector.
The append is dropped, as one with a wrong checksum is, and every replica is marked as one that may have forgotten. Any other error still refuses the store.

Holding the entry as damaged would keep more. But it would take a torn write for damage, and leave a group with an entry that no replica can read.

## What the same search found
In one of about 600 further seeds, both places of the journal's next page were bad sectors, as we had first guessed. Recovery refuses that store and overwrites nothing, as the format says:
it cannot tell a page that was never written from one whose copies are both gone. Writing each place before the journal names it would tell them apart, and was not built.

## Test
`a_bad_sector_under_one_of_the_last_appends_costs_only_that_and_is_recorded`. The test of [bug 720](720-read-error-cuts-the-journal.md) had required a refusal here at the last attempt too. It now requires it at the earlier ones, as it does for headers.
