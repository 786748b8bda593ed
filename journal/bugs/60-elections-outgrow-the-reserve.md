# 60. An owner could force elections until the saved state outgrew its reserve

## How it showed
With one member down, an owner that alternated `Lead` with a command forced 1,205 elections in five minutes. By the code, about half an hour of
that takes the lineage to its 8,192 items. That is some 32 KiB of saved state, where the journal's reserve allows 12 KiB for each replica
([bug 13](13-journal-overrun.md)). Beside a full replica that stands in, it also stops takeovers (C11). Neither end was run.

## Cause
A lineage recalls every term that has an entry until each member has applied it, and `Lead` was limited only in its rate.

## Fix
The interval between the requests that a replica follows doubles with every 64 terms that it recalls. A thousand terms now take days.

## Test
`an_owner_cannot_force_elections_until_the_saved_state_outgrows_its_reserve` in `node/tests/scenarios/hostile/floods.rs`. Without the fix it
counted those 1,205 elections, and allows 512.
