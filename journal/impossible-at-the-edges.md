# What a mount and an NBD gateway cannot prevent

Each argument gives two runs that parvol cannot tell apart, of which it must serve one. None has been checked independently yet.
The rows are those of [limits-of-0.2.md](limits-of-0.2.md).

## Row 13: a whole host is paused

A hypervisor stops a host, with its clocks, and later continues it. A client's query then arrives, and the database has the answer in memory.

1. The pause took no time, and nothing else happened. The cluster's next message is on its way.
2. The pause took a minute, in which another host took the volume over and changed that row. The cluster's next message is on its way.

The takeover of run 2 must be served: to the cluster the paused host is a dead one, and a volume must survive the failure of its host.
Until that next message, the host's memory, clocks and input are the same in both runs. Run 1 is every ordinary instant, so the database must be running in it. It therefore runs in run 2, and answers, with no call to the file system or the device.

This covers only the time until the host can know: its next exchange with the cluster, or the rest of its lease if it reaches nobody.
If its clock does count the pause, the scheduler may still run the database before the sentinel, or the answer may already be in a socket's buffer. That lasts until the sentinel's next look.
