# 720. A read error at a start made recovery overwrite a sound journal

## How it showed
An independent test of the store made two disks give `EIO` for 50 ms while their nodes started. Both started without a warning, and 100 acknowledged writes were gone for good. Health and `verify` said ok.

## Cause
A block that could not be read became filler, and no caller could tell that from wrong bytes. Replay took it for the end of the journal, and the new session's first commit overwrote the sound page.
The search for batches, the check of their payloads and the test for a blank file made the same mistake.

## Fix
A read now says which blocks failed. Each of those four places asks before it concludes that something is absent, and refuses with an error of its own that names the byte. The node tries six times, a second apart.

## What failed on the way
The first version refused on any error. Four tests of damage then failed: a bad sector is freed once its data has been repaired, so it soon lies in the reserved space, and one such sector kept a whole store shut.
A block there now counts as damaged if it fails every retry while its neighbour can be read in between. That is the known case of a damaged batch header, and it is logged.
Those retries take under a millisecond, so an error of 50 ms on the header alone still lost its append. Only the last of the six attempts now passes over a bad sector.
An independent test of the fix found that 256 KiB of bad free space, which has no readable neighbour, still kept a store shut. From level 2 on a superblock can stand in for the neighbour,
and whatever is passed over marks every replica as one that may have forgotten.

## Cost
A store stays shut if both copies of a journal page are unreadable for good. So did one with such a payload of an append that the journal lacks, until [bug 2360](2360-bad-sector-under-a-torn-append.md). Its replicas are rebuilt from their peers. A bad sector in the reserved space delays a start by 5 s. At level 1, a run of 256 KiB of them keeps the store shut too.

## Test
`a_read_error_at_a_start_refuses_the_store_and_destroys_nothing` in `store/tests/store/damage.rs`.
