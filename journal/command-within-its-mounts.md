# A command lives within its mounts

## The problem
In 0.4.0 a database could commit to its host's own disk in three ways: it started [after a failed mount](bugs/2640-command-after-a-failed-mount.md) or [beneath its mount](bugs/2642-command-beneath-its-mount.md), or [a mount ended under it](bugs/2641-unmount-under-a-command.md).
Each time some process only assumed that the volume was there. The order was kept by whoever had started the command, and so held only for signals to that process.

## The choice
The command's first process opens each volume, checks that it is the device that its mount has named, and keeps it open. The kernel then keeps the order, and a mount treats its command as it treats any other user.
That one rule covers a mount's own command, a standby's, and that of another mount with the same cgroup.

| Option | Why it lost |
|---|---|
| Each mount waits until the commands in its cgroups have ended | It covers signals. `umount` does not ask the mount, and reaches the command's namespace by propagation |
| The mount keeps its own file system open | The last close after a lazy unmount waits for the device, which the process that keeps the kernel's connection must never do ([788](bugs/788-killed-mount-cannot-die.md)) |
| The command's namespace is made private | It would miss the host's later mounts, and keep every disk that the host unmounts. Making only the volume private does nothing, since an unmount propagates through the parent |
| The command holds every volume that it sees | It would hold up unrelated mounts ([2028](bugs/2028-command-holds-another-mount.md)) |

A lazy unmount ignores open files, and propagates. Linux removes only the lower of two mounts that are stacked, so the first process mounts each volume on itself. That holds on 6.1 and on 7.3.
Removing the mount point unmounts it in every namespace. The first process watches for that, and exits. Until it has, the path does not exist.

## Finding the other mounts of a cgroup
Two mounts that share a cgroup do not know of each other. The first process could ask every mount through its socket, but an unrelated one that is paused would hold the command up, and silence proves nothing.
So a mount leaves an extended attribute on each of its cgroups, with its device and mount point, before it mounts. A mark counts only while that device is mounted there, so nobody has to remove it. A record in `/run` [outlasts the cgroup](bugs/2770-remade-cgroup-forgets-its-mounts.md).
A mount that has ended before the command starts has left no trace, and nor has one of 0.4.0. So the recipe checks for the second volume inside the command, where the answer stays true.

## A standby's tenure
Its mounts used to hear signals and answer with a line of text. Now both sides send typed messages on one socket, and the mounts pass signals on. Each process counts only its own signals, since a forwarded one that came a second late would pass for the request to cut the disk off.
The tenure has five phases, which change in one function: mounting, [settling](bugs/2646-move-to-a-host-that-cannot-start.md), serving, stopping the command and unmounting. [2644](bugs/2644-busy-mount-keeps-the-database-down.md) and [2645](bugs/2645-standby-on-a-frozen-file-system.md) were waits of the last two.
A wait that C6 or C7 demands, or a database that is slow to stop, is not cut short. It [ends in a report](bugs/2647-nobody-serves-and-health-is-ok.md).

## The cost
`umount` no longer stops a mount whose command has nothing open. With a database's directory on the volume it never did.
