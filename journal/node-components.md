# The node's components

## The problem
At d0e0d35 the node's files were small, but its types were not. `Host` had 28 public fields, and `Replica` had 132 methods in 13 files, any of which could change any of its fields.
So no file said what a piece of state meant: the count of held memory was added to and taken from in three files, and nothing checked it. Several threads, one scheduler for each disk,
one estimate of health and snapshots would all have changed the same six files. Consensus and the node had three assertions between them.

## The choice
Each concept is a type with private state. [The architecture](../docs/internals/architecture.md#the-node) lists them. `NodeContext` holds those that a node has once, and `Replica` those that each replica has.

| | Before | After |
|---|---|---|
| Fields of `Host`, now `NodeContext` | 28 | 15 |
| Methods of `Replica` | 132 | 56 |
| Files with an `impl Replica` | 13 | 2 |

## Options
Only the chosen ones were built.

- **How a component reaches its replica.** It could be handed the replica, which is the old design under a new name. Or the group could move into a "core" that every component borrows,
  which hides who changes the group. Instead a component keeps a copy of the three things that never change (`ReplicaInfo`), and each method takes `&Group` or `&mut Group`. The signatures now show, for
  example, that a pass of a resync never changes its group.
- **Who carries out effects.** A follower's resync must have the group's earlier effects in the store before its own blocks, and the checkpoint's effects before its answer. Carrying out effects touches
  nearly every component, so only `Replica` does it. The receiver returns its answer, and the order of the steps can be read in one function.
- **Traits or boxes between components** would cost an indirect call for each write, and each would have one implementation. Components are plain fields.
- **Narrow arguments everywhere.** The node-wide components take only the store, the peers or the time. A replica's components take the whole `NodeContext`, since a resync needs seven of its parts.

## That nothing changed
The simulator's fingerprint hashes which process stepped at which time. It is the same before and after for 40 seeds at every stage, and for 300 seeds across the division of `Replica`.
The 180 scenarios pass unchanged. Ten seeds made 5,070,557 allocations before `Host` and `Replica` were divided, and 5,070,457 after.

A first draft counted a follower's answer as progress only if its pass was still the current one. The old code also counted answers to a pass that had failed. Reading the two side by side found it.

## Assertions
Checks that cost a comparison stand where the belief is used, and stay on in release. `Node::check_invariants` walks the whole state, and the scenarios and the simulator call it after each step.
It requires that every count equals what it counts, that sets name only replicas and connections that exist, that only a leader owes answers or sends resyncs, and that whatever waits has something to wake it.

Three mistakes were planted, one at a time, to see whether that adds anything to the simulator's checks of answers and stalls:

| Mistake | Of 40 seeds, failed without the check | With it |
|---|---|---|
| A deposed leader's passes keep their places in the pacer | 0 | 8 |
| A deposed leader's reads stay counted as held memory | 0 | 21 |
| A leader's reservations on a peer are never claimed in a ping | 0 | 40 |

The check found no bug in the existing code. Its cost in the simulator is below the noise (7.9 s of processor for ten seeds with it, 8.2 s without).
At first it doubled the scenarios' time, from about 95 s to 206 s on four threads of a busy machine, because it walked the whole log of a flooded group at each step. That one comparison is now
made only when a group has just been reviewed, which left 131 s.

Two beliefs are not asserted, because a peer can break them by acknowledging pieces that it was never sent: that a pass which has sent its end has nothing left to send,
and that what it has left is among what it would resume.
