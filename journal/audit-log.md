# The audit log

## The problem
Nothing said who had deleted a volume. The dashboard's events are differences between two looks at the cluster: they have no caller, miss whatever happens within a second,
and end with their manager. And every admin's credential said only "admin".

The options were judged on paper.

## Where it is kept
| Option | Verdict |
|---|---|
| A line in the manager's log | It is spread over the managers' machines, and is not atomic with the change. |
| Keys beside `state/`, read on demand | A manager would load less. But they would be outside the head's checksum, so one could vanish unnoticed, and a listing would scan etcd. |
| A record like any other, in the decision's transaction | Chosen. Atomicity, failover, the checksum and both stores come with no further code. |

## How it is bounded
The first design was one ring. But a client may take over its own volume as often as it likes, and so could push out an admin's deletion. Scheduled work would do the same by accident.
So each kind has a ring of 4,096. A ring's keys are overwritten in turn, which costs one step in the transaction and no deletion. An event is about 100 bytes,
so ten full rings add about 40,000 small records to a manager's start. That has not been timed.

A client can still push out other volumes' takeovers. `--after` is there for whoever must keep everything.

## Kinds are strings
An enum would need a new stored format for each kind, and a manager could not read its successor's log during an upgrade.

## Once for each change
A request can arrive twice. The event is added only to a decision that stores something, and repeats already stored nothing, except that of a resize, which now does not.

## Names
The name is the UID attribute of the certificate's subject. A further `parvol:` URI would have made 0.1.0 find no role. Names need not be unique, and old credentials have none,
so an event also has the credential's id.
