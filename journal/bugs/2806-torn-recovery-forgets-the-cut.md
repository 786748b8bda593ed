# 2806. A power cut during a recovery made it forget the cut that it had found

## How it showed
An independent check of [2800](2800-cut-journal-passes-for-its-end.md) damaged the journal of an aged store with 61 replicas. The recovery found the cut, and lost power when only the first page of its commit with the marks had landed.
The next start found nothing, the manager trusted the store, and five acknowledged writes were gone.

## Cause
The search follows the link to the missing page. The torn commit had replaced that link, so the proof lay in a segment that was no longer searched. The test of 2800 had a young store, whose marks fit in one page.

## Fix
Before that commit, a recovery copies such a proof to a free block in the segments that the journal could claim next. Those depend only on the whole commits, so every start searches them.
A recovery that finds no cut does nothing new. If none of those segments has a free block, there is no copy.

Searching the tail's segments too lost, since it misses a cut inside a commit of several pages.

## Test
`so_does_one_that_tears_the_marks_of_an_aged_store`.
