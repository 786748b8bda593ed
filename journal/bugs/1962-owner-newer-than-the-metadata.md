# 1962. An owner that is newer than the metadata is ignored

## How it showed
Node 3 is down, and node 1's disk and the metadata are backed up. An owner attaches and writes. Node 2 dies, the backups are restored, and node 3 returns.
The `node trust --without 2` that `status` advises is accepted. A reader and a plain `attach` then read old data, while the first owner runs, reaches the nodes and the manager, and only stalls.
If node 2's disk is restored too, no trust is needed, and `status` says ok. That breaks C2, C6, C9 and C16.

An independent test lost the write in 6 of 6 runs. With an owner that attached before the backup, everything was refused in 2 of 2.

## Cause
`hear_gateway` and `hand_over` drop what comes from an epoch above the latest that the manager knows. Such an epoch shows that the metadata is old, and no node in reach can show it.

## Fix
An owner hands over as soon as a manager names an earlier epoch, and through the nodes while none answers. The manager stores that as the watermark, and counts its epoch as it does one that a replica reports.
So a plain `attach` is refused, the owner's stop releases the volume, and `status` names the chunk that falls short. A plain trust still passes, and serves nobody without the writes.

Any client can invent an epoch. So one manager believes at most 16,384 beyond the metadata's, for each volume, of about 8 million.

## What is left
An owner that says nothing to a manager or to a node before the newcomer is served. That [cannot be fixed](../impossible.md#8-an-owner-that-is-silent).

## Test
`testing/cases/operator/live-owner-is-ignored.py --stop` and `idle-owner-is-ignored.py`, which both fail at 085a9b93. `manager/tests/owners.rs` has the bound.
