# 1962. An owner that is newer than the metadata is ignored

**This bug is open.**

## How it showed
Node 3 is down, and node 1's disk and the metadata are backed up. An owner attaches and writes. Node 2 dies, the backups are restored, and node 3 returns.
The `node trust --without 2` that `status` advises is accepted. A reader and a plain `attach` then read old data, while the first owner runs, reaches the nodes and the manager, and only stalls.
If node 2's disk is restored too, no trust is needed, and `status` says ok. That breaks C2, C6, C9 and C16.

An independent test lost the write in 6 of 6 runs. With an owner that attached before the backup, everything was refused in 2 of 2.

## Cause
`hear_gateway` and `hand_over` drop what comes from an epoch above the latest that the manager knows. Such an epoch shows that the metadata is old, and no node in reach can show it.

## What is fixed
Replicas keep that owner's [objection](1963-takeover-from-an-unheard-owner.md#what-is-fixed), so they serve no reader and admit no other owner while it is connected.

## What is left
The manager still ignores it. So a plain trust passes, `status` does not name the wait, and the writes are lost once the owner stops, even in good order, or if others come before it has asked the chunk.

## Fixes to try
- Count that owner as the volume's, and take its handover as a watermark. Any client can invent an epoch, so that must hold up no other volume, and must not use up this one's epochs (C15).

## Test
`testing/cases/operator/live-owner-is-ignored.py`, also with `--two`. With `--stop` it shows what is left.
