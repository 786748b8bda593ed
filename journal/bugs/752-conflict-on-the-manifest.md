# 752. One 409 made a backup delete all that it had uploaded

## How it showed
Found by an independent test of backups, on 0.2.0. S3 answered the manifest's conditional write with 409, which asks for a retry. The command said that the backup had been deleted.

## Cause
409 was taken for "exists already", and the missing manifest then for a deletion.

## Fix
After a conflict the object is read, and written again if it is absent. A backup without a manifest stays unfinished, and resumes.

## Tests
`a_manifest_that_meets_a_conflict_is_written_again` in `backup/tests/backup/s3.rs`.

## Cost
One read before the manifest.
