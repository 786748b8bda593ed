# 405. A salvage copied old bytes, and said that nothing was missing

## How it showed
By asking, after [bug 440](440-salvage-beside-a-move.md), what happens if a source changes and its node does *not* refuse the reads. A test surveyed a healthy volume, killed its nodes,
started the leader again and finished the copy. In three runs of four the copy lacked an acknowledged write, and no range was listed. No release has the command.

## Cause
A salvage surveys the replicas once, and may then read for hours. Its reads named only a node and a chunk. One check at the end compared each source's *version*: its owner's epoch and the sum of that owner's commands.
Three things passed that check:
- **A restart.** The latest writes go from the blocks back into the log, to be applied again. The version is the same, but the survey's list of writes to take from the log is too short.
- **A replica that is replaced, emptied or set back**, and catches up before the end. If the check did fail, the offset to resume at was already past the wrong bytes.
- **A hole before a fence.** Such a follower lacks a write and has the leader's version. A copy could begin from it and resume from the leader, whose chunk is not listed.

## Fix
- The survey gets an `Etag` of each replica's data and of the writes that are only in its log. Every read names it, and the node refuses any other.
- A version says whether the log has holes.
- Any refusal or silence of a source leads to a new survey, also when the source stays the same, as after a restart. The copy resumes if every chunk has the same version, so the last survey's list holds for all of it.
  It gives up after eight attempts that came no further. Other failures, such as a takeover of the copy by a second command, are not retried.

| Not chosen | Why |
|---|---|
| Name the replica's id in each read | A restart, an old disk and a reset all keep it. |
| Name its applied index | Every election moves that, and would cost a survey. |
| Avoid replicas that are leaving | Only a leader can be confirmed, and a move may begin after the survey. |
| Go on from older data if the best replica is gone | It discards what was already copied from that replica, whose node may only be restarting. The command says so instead, and repeating it takes what is left. |

## Tests
In `parvol/tests/copies/salvage.rs`, each seen to fail with the node's check and the new survey switched off:
- `nothing_is_read_from_a_source_that_has_gone_back_to_older_data`
- `a_chunk_that_loses_its_majority_meanwhile_is_listed`
- `a_source_that_restarts_still_gives_the_writes_that_it_must_apply_again`, which meets the bug only if the kill comes before the replica's next checkpoint.

`consensus/tests/interleavings/salvage.rs` plays that restart, and the hole, without a race.
