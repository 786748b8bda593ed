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

The price is memory for the image, mostly XFS's log. A program that used such a half-made volume raw, and never wrote its first 4 KiB, would lose that data to the next `mount --format`.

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

Under cgroup v1 the runtime kills a mount's guard together with the holder, so the plugin kills the pods' cgroups too. If the plugin is down at that moment as well, they run until it is back.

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

## Not done
Raw block volumes, storage nodes inside Kubernetes, and the list in [docs/kubernetes.md](../docs/kubernetes.md#what-has-not-been-tried).
