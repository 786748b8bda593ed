# 1963. A takeover overrides the objection of an owner that reaches no manager

**This bug is open.**

## How it showed
A leader in a QEMU guest is resumed unnoticed, and the other holder of its last writes is killed or cut off. The owner lives and reaches the nodes, but no manager.
The chunk rightly waits, until `attach --force`. The successor and readers then get old data. Once `status` ended ok and `verify` found the replicas equal. That breaks C1, C2 and C8.

An independent test lost writes in 5 of 12 resumes, and in 0 of 13 if the owner reached the manager.
An old disk, old metadata and a plain `node trust` lose them in the same way, in 4 of 4 runs (C9).

## Cause
This is from reading the code. If the owner of the last fence knows more than the log, `Group::on_owner_echo` only ignores its echo, and keeps nothing of the objection.
It takes the echo of a later epoch that has yet to fence as a stand-in. The manager waits 0.2 s for a handover, and only from an owner that it hears.
The [proof](../impossible.md#1-a-resume-that-looks-like-a-pause) does not cover this, since the owner would answer.

## What is fixed
A replica keeps an owner's *objection*: the answered commands that it names and that the replica lacks (`node/src/replica/watermarks.rs`). That counts as a watermark for every other owner, for readers and for a manager's stand-in.
With it, the guest lost nothing in 6 resumes. An owner can invent an objection. So it holds up only its own chunk, and ends with that owner's connection or with `--accept-loss`. The model has watermarks, but not this source of them.

## What is left
A takeover that comes before the owner has asked that replica anything, or after its connection has broken, still loses the writes. An idle owner checks one chunk every 0.4 s. No test shows this.
`status` does not say why a takeover waits for an objection.

## Fixes to try
- No successor stands in until the last owner has answered, if that has a connection to a voter and is not lost. A takeover must still end beside one that is paused.
- Nodes pass objections on to the manager, as handovers. That would also let `status` say why the chunk waits.

## Test
`testing/cases/operator/live-owner-is-ignored.py --unheard` has the old disk, and the node's `scenarios/watermarks.rs` a simulated resume.
A real resume needs root, QEMU, and an unpacked Debian kernel in `GUEST`. With `owner=replaced-after`, the owner reaches the manager.

```sh
python3 journal/1963-rig/guests.py 9 120 gateway=host behind=cut life=0.15 manager=cut-from-guest knower=killed leads=1 owner=unheard
```
