# 52. One flipped bit in a request's path made a gateway take its volume for deleted

## How it showed
An independent review of the fix of [bug 48](48-no-checksum-on-the-managers-api.md) changed one bit in the path of a request for a layout, without TLS.
The caller was told "not found", which to a gateway means that its volume has been deleted.

## Cause
A request's checksum is checked only once it has matched a route. A damaged path matches none, and got a plain 404.

## Fix
A 404 from the API that carries no checksum counts as a lost request, and the call is repeated.

## Test
`a_bit_that_flips_in_the_path_does_not_make_a_volume_seem_deleted` in `manager/tests/late_requests`. Without the fix, the call fails with `NotFound`.
