# 1962. An owner that is newer than the metadata is ignored

**This bug is open.**

## How it showed
Node 3 is down, and node 1's disk and the metadata are backed up. An owner attaches and writes. Node 2 dies, the backups are restored, and node 3 returns.
The `node trust --without 2` that `status` advises is accepted. A reader and a plain `attach` then read old data, while the first owner runs, reaches the nodes and the manager, and only stalls.
If node 2's disk is restored too, no trust is needed, and `status` says ok. That breaks C2, C6, C9 and C16.

An independent test lost the write in 6 of 6 runs. With an owner that attached before the backup, everything was refused in 2 of 2.

## Cause
`hear_gateway` and `hand_over` drop what comes from an epoch above the latest that the manager knows. Such an epoch shows that the metadata is old, and no node in reach can show it.

## Fixes to try
- Count that owner as the volume's, and admit no reader or owner of the volume while it reports. It must hold up no other volume, since any client can invent an epoch (C15).
- Take its handover as a watermark, so that the chunk also waits once it has left.

## Test
`testing/cases/operator/live-owner-is-ignored.py`, also with `--two`.
