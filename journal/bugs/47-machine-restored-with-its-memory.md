# 47. A virtual machine that is restored with its memory votes from an old disk

It was stated as a limit of C9, which has no such exception.

## How it showed
A node's disk and memory are set back to a snapshot. If the only other holder of a later write is down, the node and the third replica form a
majority and serve the older data.

## Cause
A node knows that its disk is current from a record in memory (the witness), and a snapshot restores both. The third replica was down meanwhile,
so nothing that is running has seen anything newer.

## Fix
Nothing inside the machine tells this from a pause, but its peers can, because its old connections to them no longer work. A node that has lost all of those
reopens its replicas as untrusted (`node::continuity`), as it does at every start. [restored-disks.md](../restored-disks.md) has the rules, and the restores that no peer can notice.

## Test
`node/tests/scenarios/restored_machines.rs` resumes a snapshot of a node's memory, disk and sockets, with and without its clock. See also `model/tests/scenarios/restores.rs`.
