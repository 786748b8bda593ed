# 2800. Damage in the middle of a journal passed for its end

## How it showed
An independent test of the store had two nodes acknowledge 20 writes of 1 MiB while the third was down. All lost power, one stretch of one store was zeroed, and the other holder stayed away.
The stretch held both copies of a page that was not the last. With `never_restored` the manager trusted that store, and all 20 writes were gone.

## Cause
Replay ends at the first page without a sound copy. The only sign of a cut was a later batch header, and long writes have none. One copy of each later page was still on the disk.

## Fix
A recovery looks for later pages (`store/src/cuts.rs`): in the segments of the missing page, which hold the rest of each mirror's claim, and in the first 64 segments that the journal could have claimed next.

A page with a higher number is not enough, since a torn commit leaves such pages, and they stay through later sessions. But only one commit is ever in flight. So the store is marked if a later page

- begins a commit of the last session, whose id no client knows, or
- follows a page that ends a commit, which covers a cut at the border of two sessions.

The second proof would be found again at each start, so the recovery zeroes the pages that end commits. It keeps one proof until the mark is durable. Salvaged entries stay, since a crash at the cut would have left them too.

## Cost
A start reads up to 66 MiB more. A running store does nothing new, and the format is the same.
A plain crash needs `--accept-loss` no more often. `torn_writes.rs` ends all three nodes under load, 300 times for each cell, and counts the runs that need it:

| Writes | Power cut, before | After | SIGKILL, before | After |
|---|---|---|---|---|
| 4 KiB, each 10 ms | 1 | 1 | 1 | 1 |
| 4 KiB, each 1 ms | 10 | 10 | 10 | 10 |
| 4 KiB, one after another | 22 | 22 | 19 | 19 |
| 16 KiB, 32 in flight | 80 | 80 | 91 | 91 |

A virtual drive tears a killed process's writes, which a kernel does not, so real kills should need it less.

## What is left
Damage that takes the rest of both claims leaves only later claims, which may lie anywhere. I zeroed so much after both copies of a page, 100 commits before the end, in a store of 512 MiB under overwrites of 1 MiB:

| Zeroed after each copy | 4 KiB | 64 KiB | 256 KiB | 4 MiB |
|---|---|---|---|---|
| Marked, of 50 | 50 | 49 | 42 | 30 |

The rest is part of [bug 1462](1462-damage-that-passes-for-torn.md). Such a store is still known to be old if a peer or a manager has heard of a later write, which takes 2 s.

| Design | Why it lost |
|---|---|
| Search the whole disk | An hour for 4 TB, at every start |
| Mark if a copy of the commit before the last is bad | A stretch that takes both claims whole cuts at their first page, and spares that commit |
| Note the page's number in a superblock at each new claim | Not tried. It would replace the search of 64 segments and miss only the last claim, but it adds a synced write to each 64 pages of a healthy store |

## Tests
`store/tests/store/cuts.rs`.
