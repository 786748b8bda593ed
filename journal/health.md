# Health that tells the truth

## The problem

An independent review found five ways in which health was wrong. `volume list` and `top` said ok for a volume that had been
stalled for 88 s. `status` said ok 30 s after a volume's owner had died, and unavailable when only the manager was cut off.
It gave no warning at 84% used, and it forecast repairs that could not finish.

Health was computed from the nodes' reports alone, in three places: for the status, for a volume, and again in the dashboard.
A leader with a majority was taken to mean that I/O is served, and a missing report to mean that it is not. Neither follows.
The gateways' reports already showed stalls, but they only added a sentence to the status.

## The design

`cluster/health.rs` assesses each chunk and each gateway, and every view is made from that assessment. A volume has the worst
health of its chunks and its gateway, and the cluster the worst of its volumes. [monitoring.md](../docs/monitoring.md#health)
has the rules. These were the choices; the rejected options were reasoned about, not built.

| Question | Options | Choice, and why |
|---|---|---|
| When is a volume stalled? | Its oldest request has waited 2 s; no request has succeeded for 2 s; the oldest request has been the same one for 2 s | The last. The first calls a deep queue on a slow disk unavailable. The second misses one stalled chunk among many, and stalled writes among reads. |
| Is a silent node down? | Yes; the manager connects to it; its peers say | Peers, which ping each other anyway. The manager's own connection would fail in the very partition that it is meant to recognise. |
| Two of a chunk's nodes are silent, and the third cannot reach them | Unavailable; unknown; ask the gateway | They may be serving across a partition, and only the gateway can tell. The manager's answer to a report names such a chunk, and the gateway checks it. With no owner there is no I/O to be wrong about, so that case is unavailable. |
| An idle gateway is cut off from the nodes | Say ok until a client waits; check every chunk; check one chunk a second | One a second, which is 400 requests a second at the target size. Checking all would be 80,000, and would keep every group awake. |
| An owner is silent | Unavailable; unknown | Unknown: a gateway that has lost only the manager goes on serving (C12). |
| How is a dead owner cleared? | Erase it from the metadata; take the volume over and release it | The second, as `volume detach`. An owner that was only cut off would go on writing after the first, while the metadata said that the volume had none. |
| When is space a warning? | At 80% of capacity; at 80% of the space for writes | The second. It always comes before the node is full, whatever its reserve is and however full its file system. |
| Does the warning change health? | Yes; no | No. Scripts wait for ok as the sign that all replicas are back, and would wait for ever on a cluster that is 80% used. |
| Where are names escaped? | In each view; as they are decoded | As they are decoded, so that a new view cannot forget. |

A forecast is withdrawn if a chunk has no majority, if its replicas cannot be placed, or if the copies have not progressed for 15 s.
Bytes being sent are not progress, because a copy that keeps starting again sends at full speed. So the forecast also ends once twice
the bytes that were left have been sent with no copy ending.

## Measured

On one busy machine, with the development build. With two of three nodes paused, an idle volume was unavailable after 0.6 to 1.0 s
in three trials, and ok 0.1 s after they resumed. A killed owner showed after 3.5 s. The status of 80,000 chunks on 600 nodes, 21 of
them down, took 92 to 174 ms in three trials. The new tests of a dead owner, the warning, the blocked repair, the cut-off manager and
the cut-off gateway all fail on the old code, and the old `volume list` printed an owner's escape sequence raw.

## What went wrong on the way

- Metric labels were escaped by hand at first. The test showed them escaped twice: the library does it already.
- The scenario for a damaged volume waited for the fenced gateway to exit, which it does only when its clients have left. It now
  waits for that gateway's stalled read to be refused, and that found a bug. A node answered "busy" to a read of damaged blocks
  before it looked at the epoch, so a fenced owner's read waited for as long as the damage lasted. The epoch now comes first.
- The same scenario's check for "unavailable" passed on the old code, because leaders that cannot repair a block give way to each other
  and leave the chunk leaderless at times. It now also demands that the status names the stalled volume.
- At first any failed request made a volume degraded for 3 s. With a timeout of 300 ms on a busy machine, a round of random faults then
  waited up to 36 s to settle, and in a shorter round 333 of the 357 polls that found the cluster unsettled had only that reason. Among requests that mostly
  succeed, failures now count only if four reports in a row have some. That shorter round then took 100 s, not 139 s, on a machine that was busier.

## Limits

The test of placement for a repair is first fit, largest replica first, so on a nearly full cluster it can disagree with what repair then does.
A node that is cut off from the manager for longer than `repair_wait` is counted as awaiting repair, although its groups keep it.
