# 2388. `--resume` after a power cut takes over 10 s if the missing server held a manager

## How it showed
`make faults-availability` failed now and then in `power_cut_one_missing`, with managers and etcd on the storage servers. Nine runs took 8.3 to 13.9 s, and five of them over 10 s.
That was a debug build on a machine at a load of about 60 on 32 cores. The [table](../trust-in-advance.md#what-it-gained) has one of the faster runs.

## Cause
Four waits added up. These are from a run of 10.3 s, in which the seat's holder was among the survivors. A dead holder adds 2.25 s.

| Wait | Seconds |
|---|---|
| The managers called etcd's dead member with the whole timeout, although the others were ready after 1.3 s | 3.0 |
| A caller that knew no active manager gave each silent address 1 s in turn, in every round. So the nodes found the manager late | 1.2 |
| The manager listened for the owner for 4 s from then, and the gateway watched for 4 s from its own first answer, which was later still | 4.9 |
| The fences wait for the silent node | 1.1 |

The guess that every call paid for the dead address was wrong: a caller already remembered who had answered.

## Fix
- An address that did not answer the last time is probed in a thread, and the call goes on to the next after 0.1 s (`api/src/remote/probes.rs`). Meanwhile those that answer are asked again every 250 ms.
- A connection to etcd gets 1 s.
- `--resume` takes the manager's verdict without a watch of its own. An attachment counts as a report, so a new owner has its 4 s there too.
- For `--resume` only, a new manager that has had no word of the owner gives that verdict after 2 s of reports, if each node has served for 4 s. A report covers the 2 s before it.
  A node's uptime now counts from when it serves, since it may first wait for the managers. Standbys and `volume detach` keep the whole watch.

The cost: after an outage of the whole network and a change of manager, an owner on an exact clone of the host has 2 s to reconnect, and not 4, before `--resume` takes it for dead. It is then fenced, as it would have been during the outage.

| Rejected | Why |
|---|---|
| Send each call to all managers at once | A change could reach a deposed manager and its successor, and every call would cost threads |
| Challenge the seat's holder while calling it | It saves 1 s, but deposes a manager that pauses for 1.25 s |

A caller still pays one timeout when the manager that it was using falls silent. That may be behind the [slowest takeover by a standby](../standby-hosts.md), which was not run again.
It does not explain the [300 attachments that took 40 s](../where-the-time-goes.md), since no manager was down there.

## Tests
`manager/tests/silent_managers`, and `after_a_power_cut_the_nodes_own_wait_for_the_owner_counts_towards_a_resume` in `manager/tests/owners.rs`.
Only `make faults-availability ARGS="power_cut_one_missing --layouts shared"` covers the limit on connecting to etcd.
