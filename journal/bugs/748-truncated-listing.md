# 748. A truncated S3 listing was taken for the whole catalog

## How it showed
Found by an independent test of backups, on 0.2.0. At a volume's 336th backup, `s3s-fs` answered `IsTruncated=true` with no token. The newest backup dropped out of the list, and deleting older ones removed its packs.

## Cause
The library reads only the continuation token.

## Fix
Pages are parsed by `bucket/s3/page.rs`. A listing ends only with a page that says that it is the last. Without a token it goes on after the last key, and it fails if that brings no progress.

## Tests
`a_listing_is_read_to_its_end_with_or_without_tokens` and `nothing_is_deleted_by_a_listing_that_never_ends` in `backup/tests/backup/s3.rs`.

## Cost
A server that leaves out `IsTruncated` is refused.
