# 1126. After a mistaken trust, the replica that has the lost writes can go unreported

**This bug is open.**

## How it showed
The pages of bugs 282 and [706](706-lost-writes-erased-in-silence.md) listed both cases, and tests now reproduce them. A and B acknowledge writes, B's disk is restored, A is down, and the operator trusts B and C by mistake.
[Nothing can prevent](../impossible.md#5-trust-in-a-disk-that-has-forgotten) that loss. But A should keep the writes when it returns, and `status` should say so.

1. A was replaced meanwhile. Its replica is destroyed.
2. B has also forgotten an earlier trust, whose period the metadata lacks. A's log passes for a [fork](../ending-a-fork.md), and is resynced without a word. If no comparison shows that, A keeps other blocks than B and C, or the chunk stalls.

## Cause
A finds out from the term history that a leader offers it. In case 1 no leader does. In case 2 both trusts began the same period, within which A takes it for granted that nothing was dropped.

## What is left to try
These were judged on paper only.

1. Keep every replaced replica whose term is before a trust, until the operator discards it. That raises a false alarm after each correct trust for a machine that is repaired late. An exact rule needs the manager to store where each trust ended the log.
2. Let the operator's word count only once the manager has stored its period. After a recovery, a chunk gets no assignment until it has a leader, so that needs an exception.

## Tests
The `known_issue_` tests in `manager/tests/repair/lost_writes.rs` and `node/tests/scenarios/mistaken_trust.rs`.
