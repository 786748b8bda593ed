# 761. A web page was taken for an empty repository

## How it showed
Found by an independent test of the libraries and services that parvol relies on, on 0.2.0. The endpoint was a server's console. `backup list` showed nothing, and exited with 0.

## Cause
Every field of the library's listing has a default, and the root element is not checked.

## Fix
A listing must be a `ListBucketResult` with `IsTruncated`. Likewise a 404 means that an object is absent only if it says `NoSuchKey`.

## Tests
`a_web_page_is_neither_an_empty_repository_nor_a_missing_object` in `backup/tests/backup/s3.rs`.

## Cost
None.
