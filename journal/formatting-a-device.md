# Formatting a device

## The problem
`parvol node run` took any disk with zeroes in blocks 0 and 255 for blank, and formatted it. An independent review showed that this
destroys btrfs, which leaves both blocks zero. It also made a new, empty store out of one whose first MiB had been zeroed, since both
superblocks lay there.

## Decisions
**A device is formatted only by `parvol node format`.** A directory still gets its store from `node run`, but only if the file is
missing or all zeroes. The one exception is the first journal page, which a format writes before the superblocks, so that a format
that loses power can simply be run again. Making the file under another name and renaming it would also have done that, but the
simulator has no file names, and would not have tested it.

**Signatures are found by running `wipefs`.** Linking libblkid would add a C library to every build for one rare command. A table of
magic numbers of our own would always be incomplete. `wipefs` uses libblkid, lists every signature where there are several, and can
erase them, including the backup of a GPT at the end of the disk.

**Data without a signature is searched for too**, because a raw database or a file system that has lost its first block has none.
Reading a whole 4 TB disk would take over half an hour at 2 GB/s, and operators would learn to pass `--force`. So a large disk is sampled.
Formatting a sparse 4 TiB loop device took 5.8 s on a busy machine. Real disks were not measured.

**The second superblock is block 1,023**, the last block of the smallest store. At the end of the disk it would be safer, but a file
grows and would have to move it.

That move made a new mistake possible. `mkswap` or `sfdisk` overwrites only the first superblock, and recovery would have "repaired" it
from the second, destroying the new owner's header. So a superblock is now rewritten only after the journal has been replayed, and
if one is bad, `node run` first asks `wipefs`. It does not ask when both are sound, because clients choose the bytes of most blocks
and could then stop a node by writing something that looks like a signature.

## What failed
The first version reported unreadable superblocks as "not a store". The store's model test, which cuts the power during an open,
failed on its first seed. A read error is now reported as a read error.
