# One active manager, and every change one transaction

**The problem.** Several managers must share etcd, any of them can die, and a create, resize or delete that is
cut short must leak nothing. Repair needs every node's latest report in one place, and reports change too often
to be stored.

**One manager decides.** It is whoever last wrote the `seat` key, and each of its transactions is guarded by that
key's revision, so a deposed one can change nothing. The others answer 503 and callers move on. This was chosen
on paper over managers that all serve, which need a watch, a way to share reports, and retries on conflict, to
spread a load that one core carries. With one writer the store needs only get, scan and compare-and-swap.
- No lease: a standby that cannot reach the holder writes a challenge, and takes the seat if it stands unanswered
  for 1.25 s. An idle cluster writes nothing, and managers cut off from each other do not take turns.
- A transaction whose answer is lost ends the tenure. Taking the seat again fences it, and reloading settles it.
- A node that has just started cannot tell old orders from new, and old ones could recreate retired replicas. So
  its first orders wait for a linearizable read of the seat.

**One transaction.** A key for each chunk would put a 200-chunk volume over etcd's 128 operations, and need a
"creating" state and a janitor. Instead a run of new chunks is one value that never changes, and only a chunk that
is later repaired gets a key of its own. A delete is a range and a tombstone. The price is a limit of 8,192
chunks in a volume: 80 TiB at the default size.

**etcd's JSON API, not gRPC.** Two calls do not repay tonic and `protoc` in every build.

## Sending everything was too slow
At first a node got all its assignments in every order and sent all its replicas in every report that had news
(82146cf). A 200-chunk volume touches all 600 nodes, so making one walked every replica in the cluster several
times, and the manager was at 100% of a core. Both directions now carry only changes (59bae3e).

600 real nodes on one machine, embedded store, 12 MiB each, so this shows the count of groups and no data. The machine
was very busy with other work (load 100 to 400 on 32 cores), and each figure is from a single run.

| | Everything | Changes only |
|---|---|---|
| Chunks in the cluster | 57,400 (stopped after 200 s) | 80,000 (171 s) |
| Create 2 TB until all 200 chunks have leaders, and attach | 1.14 s | 0.23 s |
| `parvol status` | 0.13 s | 0.10 s |
| Cold start until every chunk serves | 14.8 s | 12.6 s |
| An idle node | 0.08% of a core, 11.9 MiB | 0.12%, 12.2 MiB |
| The idle manager | 125 MiB | 6.8% of a core, 174 MiB |

## What repair will not do
A chunk without a leader keeps its target. A new one could not help it and cannot be taken back, so three nodes
started with their disks unmounted would otherwise write off all the data. A node that the manager misses and the
chunk's leader still hears is not replaced either.
