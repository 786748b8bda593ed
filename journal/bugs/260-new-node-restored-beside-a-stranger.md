# 260. A node that was restored to when it was new voted beside a peer that had never heard of it

## How it showed
Seed 9,003,243 stalled on a trusted replica that had forgotten an entry. With the other holder and the owner lost too, the next owner reads old data.

## Cause
The fix of [190](190-restored-to-when-it-was-new.md) asks the first peer that answers whether it has heard this run before. One that was cut off from the first life, or has restarted, says no.

## Fix
A new node draws a number when its first peer answers, and reports it. Its replicas hear nothing until a manager echoes that number. A manager confirms only the first,
and only within 3.5 s of last seeing the disk unused. A snapshot from before the draw gives a second number, and one from after it holds a connection that the restore breaks.
A node that is refused, or gets no echo in 5 s, reopens as untrusted.

This costs a node that holds nothing one more report. The peer's check stays, for a manager that is restored together with the node, with its memory and its clock.

| Rejected | Why |
|---|---|
| No exemption for a new node | One death during the creation of a cluster's first volume would need an operator. |
| Wait for the pongs of all peers | The same, and a peer that has restarted still says no. |

## Test
`nor_is_it_if_the_peer_that_answers_never_heard_its_first_life` in `node/tests/scenarios/restored_machines.rs` reads old data without the fix. Its first write is made with two founders cut apart.
`only_a_new_nodes_first_contact_is_confirmed_and_only_at_once` in `manager/tests/volumes.rs` holds the manager's half.
