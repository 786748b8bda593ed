# 07. A late copy of a request changed something else than its sender meant

## How it showed
A few seconds of lost packets made `volume delete` repeat its request. The first copy arrived after the name had been
given to a new volume, and destroyed that. A late `attach --force` fenced the next owner. Going through the other routes
found the same in `create` (a deleted volume came back), `resize`, `node remove`, `reserve` and `trust` (it vouched for a later
copy of the disk), in a heartbeat of an ended run (the running node was told that it was superseded), and in both requests
for the clean-shutdown mark.

## Cause
Requests named a volume by its name and a node by its number, and acted on whatever had it when they arrived.

## Fix
Each request names the id, epoch, revision or run that its sender read ([metadata.md](../../docs/internals/metadata.md#late-and-repeated-requests),
`manager/src/cluster/preconditions.rs`). Commands cost one more round trip to the manager, and a clean stop one more transaction.
The parameters are optional for scripts. A request for a mark of which no copy arrives until its node has stopped and started twice more can still take
the newer mark, which makes that node catch up before it votes and loses nothing.

## Test
`late_requests` in `manager/tests/stores.rs` records each request in a relay and delivers it again later. With the checks
taken out, each of its tests fails: the new volume is gone, the epoch has moved, the later trust id is vouched for, and so on.
`a_detach_that_is_delayed_spares_the_next_owner` (`parvol/tests/commands.rs`) saw `volume detach` succeed against the new owner.
