# 48. Without TLS, the managers' API had only TCP's checksum

## How it showed
The guarantees stated it as a limit, and C10 has no such exception. With one bit flipped on the way, `volume create db` made a volume named `dc`.
The same could happen to a node's orders or to a gateway's layout.

## Cause
HTTP has no checksum, and none was added.

## Fix
parvol's own callers send a CRC-32C of the method, path and body in a header, and the manager answers with one of the status and body. A damaged
request or answer is treated as a lost one, and the call is repeated.

## Test
`a_bit_that_flips_on_the_way_changes_no_request_and_no_answer` in `manager/tests/late_requests`. Without the fix, the volume is named `dc`.
