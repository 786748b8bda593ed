# 1963. A takeover overrides the objection of an owner that reaches no manager

## How it showed
A leader in a QEMU guest is resumed unnoticed, and the other holder of its last writes is killed or cut off. The owner lives and reaches the nodes, but no manager.
The chunk rightly waits, until `attach --force`. The successor and readers then get old data. Once `status` ended ok and `verify` found the replicas equal. That breaks C1, C2 and C8.

An independent test lost writes in 5 of 12 resumes, and in 0 of 13 if the owner reached the manager.
An old disk, old metadata and a plain `node trust` lose them in the same way, in 4 of 4 runs (C9).

## Cause
This is from reading the code. If the owner of the last fence knows more than the log, `Group::on_owner_echo` only ignores its echo, and keeps nothing of the objection.
It takes the echo of a later epoch that has yet to fence as a stand-in. The manager waits 0.2 s for a handover, and only from an owner that it hears.
The [proof](../impossible.md#1-a-resume-that-looks-like-a-pause) does not cover this, since the owner would answer.

## Fix
An owner that reaches no manager [hands over through the nodes](../watermarks.md#an-owner-that-reaches-no-manager), and a takeover waits for that.

A replica also keeps an owner's *objection*: the answered commands that it names and that the replica lacks. That counts as a watermark for everyone else, and needs no manager.
With it alone, the guest lost nothing in 6 resumes. But it missed an idle owner, which checks one chunk every 0.4 s, and one whose connection had broken.

## What is left
An owner that no manager has heard for 2 s, directly or through a node. That [cannot be fixed](../impossible.md#8-an-owner-that-is-silent).

## Test
`testing/cases/operator/idle-owner-is-ignored.py --unheard`, also with `--stop`, reads old data at 085a9b93. `live-owner-is-ignored.py --unheard` has an owner that asks.
The node's and the model's `scenarios/watermarks.rs` have the objection after a resume.
A real resume needs root, QEMU, and an unpacked Debian kernel in `GUEST`. With `owner=replaced-after`, the owner reaches the manager.

```sh
python3 journal/1963-rig/guests.py 9 120 gateway=host behind=cut life=0.15 manager=cut-from-guest knower=killed leads=1 owner=unheard
```
