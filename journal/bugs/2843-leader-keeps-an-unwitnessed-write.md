# 2843. A leader that lost one follower and the gateway kept the lead

## How it showed
An independent test of the core cut a leader off from one follower and from the gateway, between a write and the gateway's echo. In the safe mode the chunk then answered nothing until the network was mended, in 7 runs of 7.

## Cause
The write's entry had one witness, and could get no second. The gateway asked the other follower to take the lead, but a transfer waited until the leader had applied every entry.
No manager stood in, since the owner reached a majority. The leader did not resign, since it could not tell that the silent follower was sound.

## Fix
A transfer does not wait for entries that have lacked both a lost voter and the owner for two timeouts. They have never left the leader, which drops them when it steps down, and the owner repeats them.

To leave out every entry that lacks witnesses would be simpler. But under load some always do, and would get them just after the successor was told to stand, so its log would be too short to win.
To resign instead would also take the lead from a leader whose owner is only paused, and whose successor would wait just as long.

## Test
`a_leader_that_loses_one_follower_and_the_gateway_is_replaced` in `node/tests/scenarios/partial_faults.rs` makes the cut at every 10 µs of a write.
