# 1466. Some older copies of a disk are not held to its last report

**This bug is open.**

## How it showed
It is what the fix of [bug 1463](1463-older-disk-not-compared.md) leaves. The first case has a test, and the others are from reading.

1. The manager has restarted or changed since the original's last report. Positions are only in its memory.
2. The copy ran and restarted where no manager heard it, and its journal passed the original's. Or it is from before level 2.
3. Older copies of two or three disks serve a gateway that attaches before their first reports, or a reader that is already attached.
4. An owner may still vouch for an older copy at its own address. That checks every acknowledged write, and loses some only if the original still runs and [the metadata is then restored](../impossible.md#4-a-copy-of-a-disk-and-old-metadata).

## What is left to try
Have each node's peers store its position now and then. The metadata is a poor place, since each decision makes every node write, which moves its position again.

A manager could also store a node's position once, when it finds that node down. That has no such feedback, and a restore needs the node to stop. It would still miss a node that fails together with its manager. Neither has been tried.

Refusing the vouch of case 4 is one more condition in `may_be_vouched_for`. It was left out: C9 promises that vouch, and the operator's `--accept-loss` that would replace it checks nothing.

## Test
`known_issue_a_new_manager_does_not_know_how_far_a_disk_had_got` in `manager/tests/repair/older_disks.rs`.
