# 2609. Uploads had no checksum

## How it showed
An independent test against outside reports read the requests: no `PUT` had `Content-MD5` or `x-amz-checksum-*`. S3 refuses such a request to a bucket with Object Lock's default retention. No run has used such a bucket.

## Cause
The library sends none unless it is asked to.

## Fix
Each upload has its SHA-256, which the signature needs anyway. The variable that AWS's own tools take turns it off, for servers that refuse the header.

## Test
`each_upload_has_the_checksum_that_object_lock_demands_unless_that_is_turned_off` in `backup/tests/backup/s3.rs`.
