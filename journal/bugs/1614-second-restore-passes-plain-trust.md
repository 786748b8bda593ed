# 1614. `node trust` accepts an older copy of a disk if a still older one has run before it

**This bug is open.**

## How it showed
An independent test of commit 35caf849 found it, on real processes. Node 2 runs on Monday's copy of its disk, catches up, and takes a write that node 3 misses. Node 1 stops, and Tuesday's copy is put into node 2.
`status` advises plain trust, which loses the write, with no change of manager as in [bug 1466](1466-older-copies-that-pass.md). If Monday's copy never runs, the trust is refused.

## Cause
From reading the manager: `note_position` lowers the disk's position to that of Monday's copy, and Tuesday's opens above it (`cluster/older_disks.rs`).

## Suggested fix
Remember the abandoned branch, or have a node report the id of its disk's previous run. A maximum alone would flag ordinary restarts. This has not been tried.

## Test
`known_issue_an_older_copy_passes_once_a_still_older_one_has_run` in `manager/tests/repair/older_disks.rs`.
