# Filling a new volume, and salvaging an old one

A restore, a clone and a salvage all make a volume and copy into it. A half-filled volume looks like a damaged database, so it must not be attachable,
and a copy of 2 TB must not start again after an interruption.

## Where "not yet filled" is kept

| Option | Why not |
|---|---|
| Fill under a temporary name, and rename | There is no rename, and anyone could attach the temporary name |
| Stay the volume's owner | `--force` and `--resume` override an owner, and units use the second by themselves |
| A mark in the volume's first sector, written last | Every front end would have to know of it, and no list could show it |
| **A field of the volume's record** | |

The field holds the source, a hash of its contents, the offset to resume at, and the token of the one owner that may attach. So the command attaches like any gateway, and a
repeated command takes over with the usual fence. It then zeroes all beyond the offset, since the source may have changed there. If the hash differs it starts from zero.

**The dangerous direction is a resume over a volume that is in use.** Metadata that is rebuilt from a node that missed the end of the fill would invite exactly that, and its own message would advise it.
So the field also holds the last epoch that a filler was given. If the nodes know a later one, the volume is neither resumed nor attached. A rebuild calls a fill ended if any node's copy does.
Progress is not sent to the nodes, because each change of a record is otherwise saved by every replica of the volume.

## Reading without a majority

| Option | Why not |
|---|---|
| Force the last replica to lead, in place | It changes the only copy that is left, and a disk that is found later could not be used any more |
| Read the store's file offline | The operator would need a shell on every node, and would have to join 200 chunks by hand |
| **Ask each replica for its own data** | |

Three things were not in the first plan, which was to send `volume verify`'s request with the bytes in place of their digest.

- **A replica's blocks lack its last acknowledged writes.** A follower applies an entry only when it hears of the commit, and after a restart it has no leader to hear from.
  So the reader lays the unapplied entries over the blocks, in slot order. It passes holes, where an election would skip what depends on them: here a hole is most likely a write that the two lost disks acknowledged.
  A write across a border is completed from its intent if the upper chunk's replica has the decision.
- **The last replica's node may have no peer left,** and then its replicas are stopped. So the node answers from the store and the stopped group, and the replica hears nothing of it.
- **A manager that has restarted hands out no layout** until it has heard from a majority of chunk 0. The command builds one from `volume show` and `node list`.

A chunk counts as current only if its leader confirms a round, as for any read. With two untrusted replicas left, the longer log is read and the two are not merged; `parvol node trust` does that better.

An attached source is not refused, because its owner is the only one who can vouch for a disk that turns up. Each chunk's sum of commands is compared before and after, and a copy of a volume that has changed is left unfinished.
