# 326. An error page was parsed as an answer

## How it showed
With etcd's JSON gateway off, the manager said "trailing characters". A proxy's 502 in front of a manager was reported as another version of parvol, and an attachment gave up on it.

## Cause
The body of `404 page not found` was parsed as JSON before the status was read. The client of the managers read only a header of the 502.

## Fix
Both read the status first. A 404 from etcd names the setting. A server error that is not ours counts as a manager out of reach, and any other error without a reason gives its status.

## Test
`parvol/tests/environment/etcd.rs` fails without the fix. `manager/tests/other_managers` has the proxy.
