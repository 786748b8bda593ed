# The NBD driver's socket outlives the gateway

## The problem
With the kernel's NBD driver, the gateway's death closed the device's only socket, and the database lost its disk. C23 asks for a pause, with the requests in their order. C7 asks that a request wait for ever.

## Options
Only the last was built. The others were rejected from how the driver handles a timeout (`nbd_xmit_timeout`), and have no measurements.

| Option | Why not |
|---|---|
| A new socket through netlink's reconfigure, which was the plan | The driver sends a request again only when it *times out*, and with one connection only if a timeout is set. That is in whole seconds, so each death costs at least 1 s. The same timeout also kills a healthy socket during every stall, so a request that needs longer never ends. Requests come back in the order of their tags |
| The same, with the timeout set only after a death | The timers that are running keep their 30 s. A short timer with no timeout logs a line for each waiting request each time |
| The mount's own process relays, and remembers the requests | Two more wake-ups and a copy for each request, on the driver that is meant for production |
| **The mount keeps a copy of the socket** | Chosen. The driver notices nothing, so no timer and no kernel version matters |

## A stream that survives SIGKILL
FUSE moves whole messages, and tells whether a request is still awaited. A socket does neither. A successor must know exactly how many bytes the last gateway read and wrote: a byte too few or
too many, or a repeated reply, makes the driver drop the connection.

A count that is stored after `recv` returns is wrong if the process dies in between, and that is the likely place, since a signal is delivered when a system call returns. Peeking first would mend the reads, at the
price of a second copy, but nothing mends the writes. `recvmmsg` and `sendmmsg` do: the kernel writes the length into the caller's message header before the call ends. With that header in shared
memory, moving and counting are one step (`io::ByteCount`). A test kills a busy server 300 times and checks every reply. With the count stored just after the call instead, it failed within a second.

Each request is read straight into a slot of that memory, and its reply is put there before it is sent. A slot records where both lie in their streams, and changes state by the store of one byte.
The rest is what FUSE already had, and now serves both drivers (`gateway::kernel`): a request waits for earlier ones that it conflicts with, so repeating the unanswered ones changes nothing that the kernel has seen.

It costs one more copy of each request's data, and one system call for each header and each payload, where the general server reads many at once. Its speed has not been measured: the driver was at hand only in an emulated guest.

## The device
The mount now connects the device itself, through netlink, with one end of a socket pair and no handshake. That also removed the small NBD server of the trial mount. Two commands are about 70 lines, so there is no netlink library.

| Wanted | How |
|---|---|
| Write-through | Flush and FUA are not offered. Nothing is set in `/sys`, so nothing can be left behind for the device's next user |
| Trim | Trim and write-zeroes are offered |
| Depth | 128, fixed in the driver. A second connection would double it, but makes the driver give up on a stalled request |
| A stalled chunk holds up only its own requests | The gateway reads every request at once. In the test, a read passes 100 that are stalled |

## PostgreSQL in the guest
`guest/postgresql.rs` passed at its first run. It took 321 to 428 s on a machine with two to four times as many busy threads as cores, and no one step dominates. The longest was the start after the power cut, 38 to 70 s.
In the shorter case the resume and the mount took 6 s, and the rest was PostgreSQL, which redid the loading of its tables. So the test now makes a checkpoint before its load.
The next run took 169 s, on a less busy machine.
