# 2807. A bad sector in free space delayed every start by 5 s

## How it showed
An independent check of [2800](2800-cut-journal-passes-for-its-end.md) made one block unreadable that had never been written. Each start took 5.2 s, where 0.4.0 took 0.1 s. A disk that failed 3% of its reads no longer started.

## Cause
The search for later pages reads up to 66 MiB, and any error there failed the attempt, unless it was the last of six.

## Fix
The search retries the block alone. If it fails each time while a superblock can be read, it is passed over at once.
One in the missing page's segments still waits for the last attempt, since the proof of a cut is nearly always there.

## Test
`a_bad_sector_in_free_space_delays_no_start_and_hides_no_cut`.
