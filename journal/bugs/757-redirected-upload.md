# 757. An upload that was redirected to a web page counted as stored

## How it showed
Found by an independent test of the libraries and services that parvol relies on, on 0.2.0. A reverse proxy answered one `PUT` with 303. The backup was called complete, and lacked a pack.

## Cause
The HTTP client turned the `PUT` into a `GET` of the page, and gave back that 200.

## Fix
`bucket/s3/transport.rs` follows no redirect. Whatever the storage answers, every object is looked for before the manifest is written.

## Tests
`a_redirected_upload_fails_the_backup` in `backup/tests/backup/s3.rs`. [The seeded test](762-faults-in-each-storage-call.md) redirects each call in turn.

## Cost
A server that needs redirects no longer works. Of the library's undocumented HTTP settings, only those for proxies, timeouts and invalid certificates still count.
