# 740. The nightly recipe deleted every good backup

## How it showed
Found by an independent test of backups, on 0.2.0. After seven good nights and six with a full destination, the next run deleted all seven complete backups and exited with 0.

## Cause
Retention was a shell pipeline that kept the last seven lines of `backup list`, whatever their state.

## Fix
`parvol backup prune` has one rule: a backup expires only if enough *later* ones are complete and all of their objects are seen to be there. Twins count once.
Later means by both the snapshot's id and its time. With `--snapshots` it deletes only snapshots older than a backup that counts, so a backup that takes over a day keeps its own.

| Not chosen | Why |
|---|---|
| Filter the pipeline by `complete` | A failure in a pipeline goes unseen, and a manifest does not prove that the packs exist. |
| Delete unfinished backups as soon as a later one is complete | One may be running, and be confirmed just before its `deleted` record lands. |

## Tests
`the_nightly_recipe_keeps_seven_complete_backups_and_those_of_another_cluster` in `parvol/tests/copies/backups.rs` runs the block of the manual. `backup/tests/backup/retention.rs` has the rule's cases.

## Cost
A read and a listing for each segment of each backup that is kept. A failed backup holds its space until it expires or is deleted by hand.
