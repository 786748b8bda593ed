# 46. An old copy that starts while no manager answers stops the running node

**This bug is open.**

## How it showed
A store is copied to another machine and address after a crash, and runs there. The old machine reboots and starts its copy while no manager
answers. The running node exits, and its chunks have two replicas until a manager is back. No data is lost, since the old copy must catch up before it votes.

## Cause
To the old copy this is a start after a power cut, which must work without a manager (C12). Its peers take the trust id that they heard
last for the latest.

## Fix
Not fixed. Peers would have to prefer the copy that answers at the address which a manager gave them. Erase the old copy when a store is moved.

## Test
`known_issue_an_old_copy_that_starts_at_its_old_address_without_a_manager_stops_the_running_node` (`parvol/tests/disks/copies.rs`).
