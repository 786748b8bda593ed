# Maintenance, and counting the control plane

## The problem
Work on a server that lasted over ten minutes started a rebuild. And with one of three managers and its member of etcd dead, `status` was silent and `ok-to-stop` let a second such server go, after which no manager worked.

## Maintenance
It is a record of its own, and not a fourth `AdminState`, which older programs could not read and which a drain must outrank. Its end is by the wall clock, since a count of seconds would start again at each change of manager.
The planner deletes it when it has run out, so placement and balancing need no clock, and notice the end as they do any decision.

## Which managers there should be

| Option | |
|---|---|
| Those that the active manager has heard | It forgets a dead standby at a change of manager, which a rolling reboot causes |
| A list in each manager's file | One more setting that can be wrong |
| **Store each that has run beside another** | Chosen. The price is `manager forget` |

etcd's members are the configured endpoints. Asking etcd for its members would give addresses that the manager may not reach.

`ok-to-stop` does not refuse a host that the control plane could never spare, such as the only manager's: no wait would end that, and a rolling restart would hang.
A member is placed on a host by its name or IP address. One that matches no host or several, as in `parvol dev`, is taken to be elsewhere.
