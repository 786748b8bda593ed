# 763. A salvage passed a half-built replica's gaps off as data

## How it showed
Found by an independent test of backups and salvage, on 0.2.0. A second disk failed while the first was being rebuilt. If the last replica had a damaged block, the copy had zeroes there. If its node had filled up,
about 170 of its 200 MiB became zeroes. Both times `lost` was empty, and the chunk was listed as `may be old`, as after a perfect copy.

## Cause
The reader took unwritten space for zeroes in every replica. One whose first resync has not ended has an empty log without holes, so it also ranked above a log-only one.
Reading the code showed more of the kind:

- A replica that had joined a later term, and was far behind, ranked above one that had all the data.
- What came from an older replica, or lacked a write whose payload was damaged, was merged into the chunk's `may be old`, and could not be seen.
- No other replica was asked for a damaged payload.
- A source that was only partly filled gave "nothing is missing".

## Fix
One rule, in `copy/src/salvage/reader.rs`: each byte comes from the best replica that has it, and is lost if none does. Unwritten space is zeroes only in a complete replica that is the best or equal to it.
All that is read from any other goes into a third list, `outdated`. The term counts only among replicas whose logs reach what the others have applied.

A field in `Holdings` was the first plan. It would have needed a new level, which a cluster with two dead disks should not have to reach. A leader sends no entry to a replica that is behind its log's base, so the empty log already says it.
A replica that was once complete, and has since been down, still gives only `may be old`: it cannot know what it has missed.

## Tests
The two tests `a_half_built_replica_...` in `parvol/tests/copies/salvage.rs`, and `copy/src/salvage/survey/tests.rs`.
They first gave the new disk too little room, so that its rebuild could not end. It then never began, so they interrupt one.

## Cost
A repeated salvage resumes no later than the first such gap, as it already did for damage.
