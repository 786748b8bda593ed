# Guards: ok-to-stop, and the figures of space

## The problem
The only advice for restarts was `status --wait` between nodes. That is too strict, since one dead node anywhere blocks all maintenance. It cannot say whether
several nodes may go together. And `status` takes a node that was killed for up until it has been silent for 3.5 s.

The options were judged on paper, and then checked by killing each node as soon as the answer was yes.

## ok-to-stop
| Option | Verdict |
|---|---|
| Count replicas in sync from `volume show`, in the command | It fetches every chunk, and has the same 3.5 s of blindness. |
| Answer at once from the manager's memory | The likeliest use is just after the previous node was stopped, which is when memory is wrong. |
| Ask each group's leader | Exact, but a new message and a new path for a rare question. |
| Believe only reports that arrive after the question | Chosen. It costs a second, or two if a node is silent. |

A replica counts only on two words. Its leader knows that it is behind, log-only or being resynced, and the replica itself is the first to know that it is untrusted.
A full node does not count even while it is in sync, since writes would stall on it. An owner's vouch is not counted on either: it needs a manager and a pause.

A move can end between the answer and the stop, so the target must keep a majority too. Otherwise a staying node and the new one could be stopped together.

There is no lease, as Ceph's command of the same name has none. A lease would need an expiry, and so a guess at how long a restart takes.

## Used space
Summing reports in `volume list` would be a walk over all chunks. Each volume instead keeps a total, which a heartbeat adjusts for the replicas that it lists as changed.
A third of the sum over all replicas would dip when a node is down and rise during a move, so only the latest leader's size counts. Nodes send a size again when it has
changed by 1/32, which is the precision.

## Promised space
It is shown, and raises no warning. Thin volumes are meant to be overcommitted, and a warning that is always on hides the one about nodes that are filling.
