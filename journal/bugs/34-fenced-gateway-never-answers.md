# 34. A fenced gateway never answered once the replicas had moved

## How it showed
An owner was paused with a request in flight. The volume was taken over, and the chunk moved to other nodes. When the owner went on,
it logged that it was fenced, but never answered the request.

## Cause
A volume that had stopped ignored new layouts, so it asked only nodes that no longer held the chunk.

## Fix
The router gets every layout. Only the fencing of new chunks ends with the stop.

## Test
`a_fenced_owner_follows_moved_replicas_to_learn_its_requests_fates` in `client/tests/volume/ownership.rs`. Without the fix, the requests never end.
