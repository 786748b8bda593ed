# 138. A gateway had a leader replaced just as that leader returned

## How it showed
After a long stall a node returned and was elected. The gateway at once asked a follower to lead, which cost an election and kept the preferred leader out for a minute.

## Cause
A gateway does that when followers have named a leader that it cannot reach for 300 ms. The wait had begun when the leader died, and nothing ended it
during the stall. So one hint was enough, if it came before the gateway had dialled the node again.

## Fix
The wait starts again after 2 s without such a hint.

## Test
`a_peer_refuses_an_old_copy_that_it_never_heard_from` in `node/tests/scenarios/old_copies.rs` does not settle in time without the fix.
