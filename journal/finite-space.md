# Finite space in the simulator and the model

## The problem
Six ways to stall a full cluster for good were found on real processes, after 10,000 seeds and every search had
passed. The model had no notion of space. The simulator did give some nodes 4 to 8 MiB, but it restarted them with
512 MiB before it demanded anything, so no stall could outlast a storm.

## Which stalls may a checker excuse?
Once nodes stay small, some requests rightly never end. There were three ways to tell them from the others.

| Option | Verdict |
|---|---|
| Free all space before each demand | Not tried. It hides the same stalls as enlarging does. |
| Excuse a write if its nodes say that they are full | Not tried. A node that leaks space, or never applies a trim, would excuse itself. |
| Work out from the history what each node must hold | Chosen. |

The simulator adds up the 4 KiB blocks that may hold data in a node's chunks, and the longest write that waits. The
node *has room* if that is at most three quarters of its capacity, less 2 MiB. A write is excused if fewer than two of
its chunk's replicas have room, and so is a request that overlaps an earlier excused one (C3). Everything else must be
answered. The price is that nothing is demanded of the last quarter of a disk. A node's own word is used only to
count what a run reached, and for the size of its headroom.

## A round
A third of the seeds draw capacities of 4 to 24 MiB for some or all nodes. One small node in five is instead told that
it has 512 MiB, on a file system that is small. The fault that fills a file system is permanent in these seeds.
After the usual storm, and before any space is freed, a round fills the volumes and demands scattered trims, reads after
one or all nodes have restarted, a drain and a takeover. It then trims or deletes just enough for every node to have
room. The stalled writes must go through, and all replicas must converge.

## What they catch in the old code
At `79b632e`, with only the checkers changed, 211 of seeds 0 to 599 were short of space and 154 of those failed.

| Failure | Seeds | For example |
|---|---|---|
| Trims make a full node exit | 2 | 78, 409 |
| A takeover waits | 18 | 23 |
| No reads after a restart | 6 | 219 |
| A drain waits | 8 | 26 |
| Scattered trims, or trims that free space, wait | 32 | 0, 186 |
| A follower stays full or behind after space was freed | 12 | 48, 192, 17 |
| Other requests wait, with all nodes up or with one broken | 74 | 13, 52 |
| Not examined; later runs of both showed a mistake of the checker (below) | 2 | 39, 372 |

The model failed 292 of 500 walks, 136 of them with no leader. In walk 1,000,000,012, a leader keeps two writes that
its followers have no room for, and so never seals its term. `AdmitWithoutRoom` keeps that mistake as a planted fault.
The six tests of `parvol/tests/full_nodes.rs` fail on that code too.

## What they found in the new design
The first version of [the design](space-in-the-protocol.md) failed 32 of 105 seeds, mostly because a chunk needed a full
replica that was behind. With incomplete replicas, 20 of 312 failed. These were bugs:

| Bug | Found by | Kept out by |
|---|---|---|
| The manager never repaired a chunk with one lost replica and one full one, because no majority was in sync. Its only complete copy stayed alone. | seeds | `a_lost_replica_is_rebuilt_although_the_only_other_follower_is_full` |
| An incomplete leader kept the lead although no suspect could be cleared without a copy, which it cannot send. | seeds, walks | `an_incomplete_leader_gives_way_…` |
| A leader that had applied a damaged entry never counted itself in a prefix again, so one absent follower stalled it. This needs no full disk, and is old. | walks | `a_leader_that_has_applied_a_damaged_entry_…` |
| A new replica was sent the old log until it was full, and could then neither apply those entries nor take a copy. | seeds | seeds |
| An incomplete replica was never sent the entries around a write that had been applied past a hole. | seeds, walks | `an_incomplete_replica_is_sent_the_entries_…` |
| Short trims had their slots when the headroom ran out, and a takeover waited behind them with all nodes up. | seeds | `short_trims_that_have_their_slots_…` |
| The manager sized a chunk by a replica that had missed a trim, and found no node with room to repair it. | seeds | `a_replica_that_missed_a_trim_…` |

The other failures were limits of the design: a chunk needs a full replica, because another is down or a suspect, and that
replica has no headroom for the writes in flight or for more trims, or a second full replica is behind too. After a stall has lasted the full 60 s, and only if that condition holds, the
simulated operator brings the broken node back, vouches for the disks, or gives every node room and reads every byte back. Each step is counted.
(The counts below are from when that last step deleted the volume.)

With these mended, the 515 of seeds 0 to 1,499 that are short of space pass. They reached a limit nine times, and six
of those cost the volume. With a full majority they made 284 takeovers, 546 restarts and 578,325 scattered trims. In all, 21,613
stalled writes went through once space was freed. Only two drains met a full replica, because balancing has usually
moved it by then. Of 1,011 new seeds, one failed: a trim that had timed out waited at a stated limit, and the checker
looked only at trims in flight. The other 1,010 reached a limit 34 times, and 23 of those cost the volume.
Of 20,000 walks none fails, and 563 end at a limit.

## Wrong guesses
- 20,000 trims inside the data of 64 MiB chunks killed no node of the old code in 105 seeds. It took chunks of 10 and
  64 GiB, with one trim in every other MiB.
- The first test of an election on real processes passed on the old code. It restarted the followers at once, and now
  waits until the leader has stepped down.
- The first search of full replicas missed `AdmitWithoutRoom`, because the headroom absorbed its one excess write.
- The simulator first demanded three copies of a lost node's chunks when no other node had room for them.
- A copy that the model failed for lack of room began again at once, so a search never ended. It now waits.
