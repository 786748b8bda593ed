# 180. A gateway that stopped during a change of manager did not release its volume

## How it showed
A machine with the active manager, etcd's leader and an attachment was rebooted in good order. Afterwards the attachment was refused, because the volume still had an owner.

## Cause
The gateway tried to release it for 2 s. An election in etcd and a standby's challenge take longer. The unit of `attach` was also not ordered after the manager's.

## Fix
It tries for 30 s, as long as some manager answers at all, and another signal ends the wait. The unit now stops before the manager does.

## Test
`a_gateway_that_stops_while_the_managers_fail_over_releases_its_volume` in `parvol/tests/commands.rs`.

## What did not work
Waiting whatever the managers do was rejected on paper. It would add 30 s to each shutdown in which they have all gone first.
