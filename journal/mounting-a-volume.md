# Mounting a volume, and databases on it

nbdfuse has since given way to [a front end of our own](fuse-front-end.md), and the gateway has become [a child process](outliving-the-gateway.md).

A database needs a file system, and the machine that we work on has no NBD driver. `parvol mount` had to
work with and without one, and never take the disk from under a database by accident.

## The system's tools, and one process

nbd-client, nbdfuse, losetup, blkid and mkfs.ext4 do the work. The gateway is a thread of the same
process, so the owner that the manager names is the process that the operator started. All that waits for
the device is a child process: a thread of ours that waited in the kernel would keep the socket open
after a kill, and nothing could end it.

- **One connection for the kernel's driver.** We tried two with `-timeout 0`, in QEMU with Linux 6.1, the
  timer wound down to 300 ms and two nodes paused. The kernel dropped one connection, then the other, and
  failed the write. With one it logs "possible stuck request" and waits. That is now a test.
- **Blank means zero,** by block status. blkid finds no signature on a raw database either.
- **A successful `umount` does not mean that the file system has gone.** We met this by chance: other tests'
  mount namespaces had copied ours. The gateway serves until the device is free.
- **nbdfuse's exit status says nothing after an unmount.** We believed it at first, and in about one test run of
  ten a clean unmount was reported as a loss: it sometimes ends with "connection abort".
- A second signal cuts the disk off, but not within a second of the first. Our advice to send one came
  after 0.8 s, and a test that followed it at once waited for ever. It now comes after that second.
- A log line that could not be written made the logger panic, in every role. A full disk or a closed
  terminal would have ended a gateway.

## What the FUSE path costs

Transactions a second, medians and ranges of three runs of 4 s on a quiet machine, 8 clients, 128 MiB:

| | Local disk | Local file, FUSE | Volume, FUSE | Local file, `nobarrier` | Volume, `nobarrier` |
|---|---|---|---|---|---|
| PostgreSQL | 4,929 (4,515–5,094) | 2,123 (1,889–2,160) | 1,552 (1,524–1,556) | 2,635 (2,495–2,745) | 2,151 (1,903–2,415) |
| MariaDB | 1,591 (1,555–1,702) | 492 (463–528) | 460 (442–476) | 485 (454–504) | 475 (408–546) |

The path costs more than replication does. Commit p99 on the volume is 10.5 ms and 78 ms, against 11.7 and
63 on a local file behind the same path, and 1.7 and 12 on the disk itself. We guessed that flushes were
the cause, since each is a round trip. Without them PostgreSQL gains 39%, but both p99s stay about where they
were (9.7 and 74 ms). The likelier cause is that nbdfuse has ten threads, which serve in order of
arrival, so a log write queues behind pages. We have not proved that. A FUSE server of our own could lift
the limit; we did not write one, since the path is only for kernels without NBD.

`nobarrier` is safe on a volume, and stays the operator's choice: we could not measure it on the kernel's
driver. We rejected marking the loop device "write through", because a setting on a shared device could
outlast a killed mount and cost its next user their flushes.

## Whether pages arrive whole

On a new ext4, none of 3,381 PostgreSQL and 3,675 MariaDB page writes arrived in pieces, and we could have
stopped there and advised turning doublewrite off. With the free space fragmented, 99 of 3,009 and 825 of
9,800 did. With `bigalloc` and the same fragmentation, none of 3,179 and 10,579. (The machine was very busy,
which changes the totals.) So the advice is to keep it on, and docs/databases.md lists what must hold first.

## Whether the check of commits can fail

With `synchronous_commit=off` and `innodb_flush_log_at_trx_commit=0` the fault run must lose commits, and
it does: one MariaDB client saw 186 confirmed and 180 were there. The PostgreSQL form is in `make test`.
