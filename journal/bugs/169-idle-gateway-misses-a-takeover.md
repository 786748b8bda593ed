# 169. An idle gateway did not notice a takeover while its managers hung

## How it showed
Found by reading, for bug 168. A mount that reached every node had not noticed a takeover after 90 s, in a test that makes a call to its managers last that long.

## Cause
An idle gateway learns of a takeover from a manager, or from its health checks of the chunks. The thread that reports to the managers started those checks, so each waited for
a timeout from every manager. Also, four unanswered checks of any chunks stopped the checks of all others.

## Fix
The event loop starts a check every 400 ms. When four are unanswered, the newest gives way to a check of another chunk.

## Test
`an_idle_mount_notices_a_takeover_while_its_managers_hang` in `parvol/tests/mount/loss.rs`, and `unanswered_health_checks_do_not_keep_other_chunks_from_being_checked` in
`client/tests/volume/stalls.rs`. Both failed before the fix. In six runs of the first, the writer was dead 424 to 444 ms after the takeover.
