# The CSI driver

## The problem
A throw-away driver ran PostgreSQL on 0.3.0 under Kubernetes, and showed what a real one must prevent.

| Trial | Then | Now |
|---|---|---|
| A node is cut off, and clients still reach it | Without `hostPID`, 237 old answers in the 3 s after the successor began | The last answer comes 5.2 s after the cut, beside 100 pods |
| A node dies | With the `out-of-service` taint, a commit 22 to 27 s after NotReady. Without it, none in 400 s | 12 to 18 s, unaided |
| The container that has the mounts restarts | PostgreSQL in CrashLoopBackOff for good | Back in 18 to 22 s |
| The first mount is killed during `mkfs` | The volume was refused from then on | It is formatted again |
| A claim that has a snapshot is deleted | Refused | Works |
| ext4 cannot grow | The claim reported the new size | It keeps the old one, and an event says why |
| A node's credential | An admin's | Opens its own volumes |

All figures are from two or three runs of `make kubernetes` on a loaded machine. The options that lost were rejected by reasoning, and not built.

## A credential for a host

| Option | |
|---|---|
| The controller issues a client's credential for each volume | It would hold the authority's key, and each move would use one of 1,024 revocations |
| **The certificate names a host, and the manager stores each volume's host** | Chosen. Storage nodes need to learn nothing, since they already demand a manager's grant |

A grant outlives a release: it is good until the volume's next epoch. So unassigning takes an epoch and fences even a volume with no owner. That epoch also makes late requests fail, so the controllers need no leader.
A grant to read has no epoch, so a host gets none.

## A format that can be killed

| Option | |
|---|---|
| The manager records "never formatted" | Metadata that is set back would say that of a volume with data |
| A mark at the end of the volume | `mkfs` must be kept off it, the file system then needs growing, and a resize moves the end |
| A mark at the start | Both `mkfs` programs erase that first |
| **`mkfs` on a sparse image, which is copied with its first block last** | Chosen. Until then that block has the mark, so the volume itself says what it holds |

The price is memory for the image, mostly XFS's log. The mark also accounts for each sector that was copied, so that a later raw write is never taken for part of the format ([bug 2462](bugs/2462-format-after-a-kill.md)).

## Moving a pod off a dead node

| Option | |
|---|---|
| Apply the `out-of-service` taint | It tells every driver that the machine is off, which only parvol's fence makes harmless |
| Delete the VolumeAttachment | Kubernetes still counts the volume as attached, until its next check |
| **Fence, delete the pods, and take the volume off the Node's `volumesInUse`** | Chosen. Kubernetes then detaches as usual |

Each mount starts with an empty cgroup. A plain one on a node that died between staging and publishing could be replaced only on an operator's word.

## A mount that dies under its pods

| Option | |
|---|---|
| `requiresRepublish`, and mending the mount in place | The kubelet restarts containers without waiting for that, so one can start on an empty directory |
| The plugin deletes the pods | Every node could delete every pod |
| The controller deletes the pods of any silent owner | That turns a pause in the network into a restart |
| **The plugin detaches the volume, and the controller deletes pods whose volume has no owner** | Chosen. Nodes have no right in Kubernetes at all |

A mount's guard [leaves the cgroups](bugs/2663-paused-container-keeps-its-database.md) by which the runtime kills the holder. The plugin kills the pods' cgroups too, since a runtime may find the guard in another way.

## Smaller choices

| | |
|---|---|
| gRPC | `bpfman-csi` has CSI's messages. tonic's server would bring a second hyper, h2 and axum, so unary calls are framed on the `h2` that was already built. The driver adds 12 crates |
| Kubernetes' API | The `kube` crate adds 49, for three verbs on four resources |
| external-attacher | Its source could not be had, and the controller must watch the attachments for failover anyway |
| Snapshots that outlive their volume | The driver renames the volume, so the manager needs no hidden state |
| Asking a mount whether it has grown | The plugin runs the same repeatable tool, and so has its error to show |

## Wrong guesses
- That the socket's peer id could show whether the holder has `hostPID`. It is 0 without, which rustix's type cannot hold. The holder looks for its own socket below `/proc/1/root`.
- That a mount could keep the cgroups of pods that have gone. Each costs a process, so a job that runs each minute beside a database would have filled the node. Hence `parvol cgroup remove`.

## The first whole run of a release build
It ran the programs of 14c3c4f6, at a load of 100 to 200 on 32 cores.

The first attempt ended after 3 s, before parvol had started: the harness did not find the control host's first process in its cgroup's list of members. No log showed a death. Version 1 may give a short list while threads start, so the harness now asks the process itself. That cause is a guess, and the failure has not returned.

The second passed all 17 trials in 23 minutes, and found all 31,391 confirmed receipts.

| Trial | Result |
|---|---|
| `sanity` | 72 passed, none failed, 1 pending, 35 skipped |
| `restarts` | Longest pauses: plugin 0.08 s, controller 0.05, kubelet 0.06, upgrade 0.19 |
| `killed_holder`, `lost_device`, `reboot` | Back after 23, 19 and 24 s |
| `dead_node`, `isolated_node` | A commit 20 and 17 s after NotReady. The last old answer came 5.0 s after the cut |
| `growth` | XFS grew. ext4 could not, for lack of `CAP_SYS_RESOURCE`, and its claim did not say that it had |

An independent reading found three gaps in the trials.

| Gap | Now | Runs |
|---|---|---|
| `lost_kubernetes` checked only the session, which could outlast a deletion that the kubelet had not heard of | The pod must be the same, and not being deleted | In the run above |
| `killed_calls` held up only one of the plugin's five calls, so the others could end before the kill | Each waits for a stopped process, and must not be logged as done | 2 of 2, apart from that run |
| Nothing killed the controllers in the attacher's work | `killed_failover` | 3 of 4, apart from that run, with commits after 13 to 16 s. The failure was the harness's: it joined two logs with no line break, and took an old line for a new one |

The controller's calls are still killed only before their first request to a manager is answered. csi-sanity repeats them after their end. A kill between two steps of one, such as in the middle of a clone, has only been read.
The same reading of the driver, the chart and the manager's checks of a host's credential found no further way to lose data, to format any, or to open another node's volume.

## Not done
Raw block volumes, storage nodes inside Kubernetes, and the list in [docs/kubernetes.md](../docs/kubernetes.md#what-has-not-been-tried).
