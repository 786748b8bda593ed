# Stopping the old host's users before a takeover returns

## The problem
Fencing stops the old host's I/O, but not its caches. 0.3.0 searched `/proc` for a mount's users once its lease was half over, suspended them with ptrace, and held up opens with fanotify.

| What went wrong | Measured on 0.3.0 |
|---|---|
| The search missed users ([1154](bugs/1154-users-that-outlive-a-takeover.md), [1160](bugs/1160-old-answers-despite-the-lease.md)) | A Redis that was its container's first process answered 15 s after the takeover |
| It was late | By 3, 17 and 22 s in three outages on a loaded machine. A takeover allows 2 s |
| It harmed the host in every outage ([2021](bugs/2021-the-search-for-users-harms-the-host.md)) | With 14 databases on 2 cores, a cut of 10 s stopped commits for 24 to 45 s more |

No search can be complete: a process that has closed its files looks like `sshd`. So the users must be declared, or the kernel must say that none is left.

## The rule
A takeover returns only when the old mount's users are known to have stopped. A mount with cgroups freezes them when its lease ends. One with none keeps the volume until the kernel has released its device.

### A plain mount is asked, and not fenced first

| Option | |
|---|---|
| Take the epoch, and wait for the old mount to confirm | The debt must be stored, and passed through every takeover that is itself replaced, every detach and every recovery of the metadata. A refusal would come after the old database had lost its disk |
| **Ask the mount to release the volume** | Chosen. The owner's record is the debt, so nothing new is stored, and `Cluster::attach` checks it in one place. A refused takeover harms nobody, and one that is granted needs no 7 s |

The mount's own process asks a manager each second whether it is wanted. A flag in the layout's long poll would save that request, but it could arrive long after the takeover had given up, and the mount must be heard after its gateway has gone.
For the same reason `volume detach` refuses a silent plain mount: the next attachment would wait for nothing.
An owner that only the chunks' logs remember may be a plain mount too, so it needs the operator's word. Having each gateway of a plain mount wait until the nodes had stored its name was rejected by reasoning: it would stall the mount whenever the nodes reach no manager.

"It has died on this host" needs more than a missing process, since its users may have outlived it, and it may run in another PID namespace. A file in `/run` would not be shared between containers.
So the block device carries a number that is derived from the owner's process: NBD's backend identifier, or a loop device's limit of size. Both last until the device's last close, and every container sees them in `/sys`.

### Who freezes

| Option | |
|---|---|
| The sentinel, with a kernel timer that kills it when it is late | Then its death must kill the database, as it did in an outage in 0.3.0 |
| **A thread of the mount** | Chosen. The mount's death kills the database anyway. One kernel timer sends it SIGCONT when the lease ends, so a pause harms nothing, and another sends SIGKILL 1.5 s later unless it has frozen everything |

At the mount's death a shell kills the cgroups. It is no `parvol` process, and moves to the top of the hierarchy, so it survives a kill by name and the end of the mount's own cgroup.
A command also gets a PID namespace, which the kernel empties when the mount dies. The price is that its pid file means nothing outside.

### Two volumes

| Option | |
|---|---|
| Nested cgroups, one for each mount | A service or a pod has one cgroup, however many volumes it uses |
| One mount as the command of the other | The outer one would freeze the inner one's gateway and its freezing thread. It is refused |
| **One cgroup, and a shared lock while a mount needs it frozen** | Chosen. A mount thaws only under the exclusive lock, and counts a freeze only once it has the shared one |

### The shipped units
`--cgroup` in the mount's unit would claim safety for whatever else uses `/srv/NAME`, and a service's cgroup does not exist before the service starts. So the database's drop-in adds its own cgroup in `ExecStartPre`, as a container's runtime can.
The mount then replaces its gateway, since only an attachment changes the owner's name. Until then it is treated as plain, which is safe. A cgroup is known by its path, since systemd makes it anew at each restart.

## What is left

| Case | Why |
|---|---|
| A host that is paused with its clock; a cache outside the cgroups, or in a process that has no file of a plain mount | [The two runs cannot be told apart](impossible-at-the-edges.md) |
| A mount with `--cgroup` is killed together with its guard, outside systemd | No process is left to act, and Linux has no timer that acts on a cgroup. To the cluster that host is a dead one, which must be replaced. Only processes that the mount has started can be tied to its life |
| A clone has the same machine id, host name and firmware UUID, and is cut off | It looks like this host before a reboot ([resume.md](resume.md)) |
