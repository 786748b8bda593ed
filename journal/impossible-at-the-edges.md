# What a mount and an NBD gateway cannot prevent

[An independent review](review-of-proofs.md) found that several of the proofs hold only in part. It lists the fixes that are left to try.

Each argument gives two runs that parvol cannot tell apart, of which it must serve one.
The rows are those of [limits-of-0.2.md](limits-of-0.2.md).

## Row 13: a whole host is paused

A hypervisor stops a host, with its clocks, and later continues it. A client's query then arrives, and the database has the answer in memory.

1. The pause took no time, and nothing else happened. The cluster's next message is on its way.
2. The pause took a minute, in which another host took the volume over and changed that row. The cluster's next message is on its way.

The takeover of run 2 must be served: to the cluster the paused host is a dead one, and a volume must survive the failure of its host.
Until that next message, the host's memory, clocks and input are the same in both runs. Run 1 is every ordinary instant, so the database must be running in it. It therefore runs in run 2, and answers, with no call to the file system or the device.

This covers only the time until the host can know: its next exchange with the cluster, or the rest of its lease if it reaches nobody.
If its clock does count the pause, the scheduler may still run the database before the mount freezes it, or the answer may already be in a socket's buffer. That lasts for one turn of the scheduler, and is not shown to be unavoidable.

## Row 13: a process that parvol may not stop

A process has read some data. It is an NBD client on a machine where parvol does not run. The volume is then taken over.

1. It never uses that data again. It may be `sshd`, which must go on running.
2. It gives that data to a client as the current value.

It makes no further call to the volume in either run, so parvol sees the same in both.

The same holds for a process on the mount's host that has closed its files, unless the operator has [put it in one of the mount's cgroups](stopping-the-old-host.md).

## Row 14: a late write on a shared export

Connections A and B are open, and give the same client name or none. B's write of a block is answered. A's write of the same block arrives later.

1. A sent it before B sent its own, and the network or a hung proxy held it up. It must not land last.
2. B's client told A's client of its answer, and A then sent it. It must land last, since overlapping writes take effect in the order issued.

An NBD request has flags, a type, a cookie, an offset and a length. None gives a time, or an order among connections. The delay of run 1 can lie before A's TCP stack, so the gateway receives the same segments at the same times.
Refusing both is what the gateway does without `--shared`. The option exists to serve run 2, as a client with several connections needs, and so it must serve run 1.

This does not cover a successor that gives another name, and the gateway refuses A then. Another process, address or credential is not enough: 0.2.0 serves run 2 among those, as fio's jobs need.
It covers only a connection whose close has not arrived. A's write was unanswered all the while, so no acknowledged write is put out of order.

## Row 15: a replaced client that looks like its successor

Connection 1 writes and falls silent, and then connection 2 writes. Both have the same credential or none, or come through the same proxy, and neither gives a client name.
A third that looks like the first then sends a write. Either all have one address, or connection 2 has ended.

1. Connection 2 was a successor's, and the replaced client is repeating an old write. That should be refused.
2. There is one client, which has reconnected twice, or has been started again. Its route may have failed over and back.

The source port is new in both runs, a client need not resume its TLS session, and it may send the same write with the same cookie. So the gateway receives the same bytes in both.

Since [1590](bugs/1590-successor-whose-connection-has-closed.md) the gateway refuses both runs, and [1572](bugs/1572-lone-client-locked-out.md) is the price. The argument does not cover clients that give names.

A gateway that has been restarted is a new attachment. A connection to it from A's host may be A, or the client for which the operator has restarted it, and the same argument applies.

## Row 16: a write that is split above the gateway

The gateway receives a write of 4 KiB, and no more, because the client's host then dies.

1. A database wrote 4 KiB, and waits for the answer. It must be stored and answered.
2. A database wrote 16 KiB, and the block layer split that.

Neither NBD nor a loop device marks a request as part of a larger one, so the request is the same, and run 2 leaves a torn page.

This does not cover `mount --format`, which chooses the file system. We tried it with `-O bigalloc -C 16384`. It mounted, and 300 of 300 write-backs of a cached page of 16 KiB arrived in one request.
It was not kept. `ext4(5)` of e2fsprogs 1.47.0 says that the feature "may have various bugs". Its `resize2fs` refused to grow such an image unless forced, as "not fully tested", and a volume must grow. Growth while mounted was not tested, since the machine did not permit it.
Nor would it make a promise, since the kernel gives none for [the other ways](../docs/databases.md#keep-doublewrite-and-full-page-writes-on) in which a page can be cut.
