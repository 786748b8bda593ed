# 24. A leader that answers pings but cannot serve keeps its chunks

## How it showed
A chunk stalled for as long as the fault lasted, beside two sound replicas, when its leader's reads hung, its link lost
packets of over 1,500 bytes in either direction, or it had no file descriptors left.

## Cause
Health was judged by small pings on a connection that was already open, and by the age of the oldest write.

## Fix
- **The disk.** Reads count towards `disk_timeout` (`store/src/waits.rs`). An operation is not charged for a queue that is
  moving ahead of it, and a peer is stalled only if its disk is more than twice as slow as the judge's own.
- **The path.** Whoever has waited a second for a node opens a new connection and has 32 KiB echoed on it
  (`wire/src/path_check.rs`). The event loop echoes at once, so a busy node passes. After a failure two nodes treat each other
  as stalled, and a gateway asks a follower whose path passes to lead.
- **Any other cause.** Connections on which nothing moves are replaced, and a leader that commits nothing for 8 s resigns
  (`node/src/health/watchdog.rs`), unless a follower is busy or full. So does a leader that keeps finding its intent damaged.
- **Handing back.** The preferred leader must pass a path check, and must have been up for a time that doubles with each
  relapse. A gateway that asked for another leader repeats that until the old one passes its check.
  No check can vouch for a leader that resigned, so that one waits a minute, and twice as long each time.
- A stalled peer still counts for a group that has no majority without it.

## Test
`node/tests/scenarios/partial_faults.rs`. Without the fix a client waited the whole 15 s for each of the faults above, and
`saturated_disks_change_no_leader` saw eight needless elections.

An independent review took out eleven parts of the fix, one at a time. No test of these scenarios misses two of them: that a stalled peer's request for votes is
ignored, and that connections are replaced when a path recovers.

## What did not work
Timing each read and write from its submission. On disks of 5 MiB/s a flood of pages then marked every node as stalled in turn.

Timing a call from when it was sent to its node. A real kernel breaks a connection that loses packets after about a second, so that time kept starting again.

## Found later
The simulator's partial faults found two more forms. The path to a follower that needed a copy was checked only when the leader timed a pass out.
But a follower with a faster clock gives the pass up first, and a leader without descriptors fails it at once. That follower then stayed with
its leader, and the other could not be elected. Every pass that fails now has its path checked. Without that, the two tests
`a_leader_..._is_replaced_while_a_follower_needs_a_copy` in `sim/tests/scenarios/` get no answer.
A copy that is paused for lack of room does not fail at all, so its path is also checked while the other follower's is down
(`a_leader_without_descriptors_is_replaced_beside_a_full_follower`).
A follower that had missed a move kept a stalled leader, because by the members that it knew there was no other majority. A pre-vote from a newer
member now shows it that there is (`a_leader_whose_reads_hang_is_replaced_although_a_follower_missed_a_move`).
