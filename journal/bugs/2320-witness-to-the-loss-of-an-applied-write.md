# 2320. A voter agreed to a term history that skipped a write which it had applied

## How it showed
Walk 9000256531 of the model, one of the first 30,000 with [pledges](../pledges.md), ended with a replica set aside that held an answered write. The bug needs no pledge, and was in no release.

B acknowledges a write and is resumed. C stands, and its roll call finds that the leader A has answered nothing that C lacks. Then B's old ack reaches A, which applies the write and answers.
C merges with B's vote, skips that slot, and keeps a later one. A and B both agree, and the write is lost. An owner that lives refuses the new leader. One that has died does not.

## Cause
A voter whose vote was not merged checked only that its applied prefix was no longer than the term history, and that its later entries were kept. A slot inside that prefix could be skipped.

## Fix
The term history must also continue the voter's applied prefix.

## Test
`a_voter_refuses_a_term_history_that_skips_what_it_has_applied` in the model's scenarios, with the planted fault `EchoPastApplied`.
