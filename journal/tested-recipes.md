# Recipes that can be pasted, and are still tested

**The problem.** A test ran operate.md from top to bottom, so the page had to cause its own faults. `rm -r` of two nodes' data shared a block with the salvage, and
the blocks called helper functions that exist on no real machine. An independent reading called the page a test script. snapshots.md and backups.md had the same fault.

| Option | |
|---|---|
| Faults in HTML comments between the blocks | Not built. The package installs the pages as text, where comments show, and a test's code would still lie in the manual |
| Two blocks for each case, "to practise" and "to cure" | Not built. The page gets longer, and a destructive block stays one slip away |
| The test keeps its own copy of the cures | Not built. Nothing would notice when the page went wrong |
| **A script for each page, which causes the faults and fetches each block by its heading** | It fails if a block was not run. `ssh` and `systemctl` are shell functions that act on local processes |

The price is that `systemctl` is a stand-in. For mounts and attachments it runs the shipped unit's `ExecStart`, and tests in a guest cover real systemd.

A pasted block runs without `set -e`. So a line that must not follow a failure is joined with `&&`, as the stop of a node is to its drain.

## What writing for real machines showed
- The first run failed with [bug 440](bugs/440-salvage-beside-a-move.md).
- The recovery of the metadata should run as the user `parvol`, who must open the file afterwards. The practice cluster had only one user.
- The socket of `parvol-attach@` is root's alone, so a QEMU of another user needs a drop-in.
- After a planned move the volume can be without an owner, and `--resume` then attaches. So the recipe masks the old host's unit.
- `volume detach` calls an owner running until it has been silent for 4 s. The recipe first waits for `status` to say that it is gone.
