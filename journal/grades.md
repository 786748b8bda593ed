# Grades: one way to tell who is slow

## The problem
A leader that was stopped for 20 ms in every 40 kept its chunks while `status` said ok, and the log's p99 was 16 to 18 times its healthy value
([measuring-trouble.md](measuring-trouble.md)). So did one that read slowly ([80](bugs/80-slow-leader-under-reads.md)). Each earlier fault had been given its own timer.
[architecture.md](../docs/internals/architecture.md#a-slow-node) has the rules.

## The options
The rejected ones were judged on paper, unless they have a figure.

| Question | Rejected | Chosen |
|---|---|---|
| What does a link's estimate hold? | A mean, which one long pause raises. A median, which misses a stutter that spares half the pings. | The least of four periods' longest round trips. |
| When does a trip begin? | When the ping leaves. A node that stutters pings only while it runs, and sees nothing. | When it was due. |
| Who judges? | Each peer. One slow link does not say which end is at fault. | The node itself, if most peers see the same and have a quicker link. |
| Which peers? | All of them, on every beat. A busy cluster would feed on its own pings. | Busy links and three more, with a rest of up to 32 s for quiet nodes. |
| When is another disk faster? | By latency or bytes alone. A deep queue of small reads makes an equal disk look worse in both. | By latency, operations and bytes at once. |
| How fast does an idle follower read? | Give it the load and see, which stalled its own client for up to 58 s. Its last known speed, which is wrong when all disks slow down. | It times a few reads when asked. |
| A hung disk | A shorter `disk_timeout`, after which peers elect by force. | The leader starts a transfer after 150 ms. |

## Measured
Each figure is **one short run** on a shared machine of 32 cores, so differences of a third are noise. The first table is `--trouble` for 2 s on tmpfs, with 1,000 appends and 6,000 pages a second.

| Beside | The log's p99, µs | Healthy | Chunks that it led |
|---|---|---|---|
| A stuttering leader | 1,077 | 1,303 | 2, then 0 |
| A leader with 100 ms of delay | 725 | 715 | 2, then 0 |
| A follower whose disk is 10 ms slow | 352 | 830 | 2, then 2 |

| `make failover`, longest wait in ms | Before | After | On its return | Goal |
|---|---|---|---|---|
| Killed | 31 | 16 | 149, and 164 before | 25 for both |
| Paused | 434 | 400 | 73 | 150 |
| Cut off | 398 | 397 | 66 | 150 |
| Its disk hangs | not measured | 228 | 65 | 250 |

None of those runs had a needless election. On an overloaded machine, at a fifth of the rate, a hung disk cost 250 and 262 ms, and 275 before: a leader commits without its own disk until its backlog is full.
So the early transfer is not shown to gain by itself there. In virtual time, with a reader, it keeps the wait under 250 ms where `disk_timeout` is 650.
Ten minutes of `pages` and `make scale` were not run, and nor was a return profiled.

| Named times and back-offs | Before | After |
|---|---|---|
| For health, pings, elections and the gateway's search | 81 in 27 files | 19 in 4 |
| In all of `node`, `client` and `wire` | 122 in 47 | 60 in 24 |

About twenty waits are sums or multiples of those, written where they are used. Fewer names are not fewer waits: only the probations and the test for an overloaded disk have gone as mechanisms.

## Why a pause still costs 400 ms
An election may not merge until a probe of the silent voter has gone unanswered for 262 ms ([roll-calls.md](roll-calls.md)). With a beat to the next ping and one before the probe, the floor is about 300 ms.
Two designs were weighed, and neither was built.

- **An adaptive timeout, and a probe after one beat.** It reaches that floor, and holds elections for pauses that now cost nothing. Going lower shortens C8's limit, and 175 ms has already let a late packet cause a wrong answer.
- **The owner's word in place of the third voter.** It knows every answered write, so it could end the roll call at once. But an answer may be in flight, so it needs a floor, as a vouch does, and that needs a manager.

A takeover beside a node that has just fallen silent still waits up to 5 s, for that node's leases.

## What failed on the way
- The node had hidden *every* `Stale` of a successor from its leader, and not only the announcement. Without that the leader entered the new term and could not vote in it. On disks of 5 s the transfers then never ended.
- A slow leader handed over in the step in which it began to serve, before the read that had waited for it. It now serves for a second first.
- Pings every 25 ms made a resync to a disk of 1.5 s miss its limit. Each of that disk's stalls had always restarted the pass, which sent 1.6 MB for 0.5. A pass that the group needs now goes on.
- The test for a hang first fired among three equal disks of 1 MiB/s. The hang must now be four times the disk's last latency.
- With holes in the followers' logs, a hung leader cost up to 9 s, and 5 s before any of this. Candidates kept giving way to it, although it could get no vote (bug 410).

## What remains
- A leader whose own load makes its pongs late, as on a saturated link with one queue, takes itself for slow. The hold-down limits that to a few transfers in 32 s. It was not tested.
- A disk with a high latency that still moves 20 MiB/s is not slow, and a delay that only a gateway meets is not seen.
- A slow leader tries the same successor again, even if that one has a hole that it cannot fill.
- The simulator's `a_voter_whose_reads_hang_does_not_keep_a_candidate_waiting_for_its_entries` failed once, with the first test for a hang. That was probably [bug 570](bugs/570-each-candidate-waits-for-a-stalled-voter.md).
