# 758. A line break in an S3 variable aborted the backup commands

## How it showed
Found by an independent test of the libraries and services that parvol relies on, on 0.2.0. A newline after a key, a region or the endpoint caused a panic that named no variable.

## Cause
Values reached the library unchecked, and it unwraps when it builds a header or a URL.

## Fix
`bucket/s3/settings.rs` checks each variable, and names it without showing its value. Two more mistakes were in that place:
`AWS_ALLOW_HTTP=0` passed our check as true, and an endpoint that was not UTF-8 was dropped, so that AWS's own would have been called.

## Tests
`a_bad_variable_is_named` in `backup/tests/backup/storage.rs`.

## Cost
None.
