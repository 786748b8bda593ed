# 383. A resync left a write that only the follower's branch had

## How it showed
In the model. B applies a write from A's first life. A is resumed unnoticed, and a new owner takes over while B is lost. B returns after A has released its log.
B kept the write, which the new owner had seen absent. It would be read if B came to lead (C5).

## Cause
The logs cannot be compared, and a resync sent only the blocks that had changed on the *leader*.

## Fix
The follower's `Ready` lists the ranges with a stamp after the last slot that every voter had acknowledged, and the leader sends its own blocks for them.
Those are never too old, since the leader's checkpoint is past the follower's applied prefix.

- **The list waits for no read.** It is exact to 64 KiB where the index is cached, and to 4 MiB elsewhere or after 256 steps. Beyond 4,096 ranges, neighbours are joined.
  So an ordinary resync sends somewhat more than it did, above all after a restart. That was not measured.
- **A pass that resumes, or follows a finished one, leaves the list out,** unless the follower has applied entries since the finished one. The list then names this leader's own pieces,
  and sending them again could keep a resync under load from converging.
- **The list alone is not enough above a snapshot.** The leader's top layer inherits the block, its piece says so, and the follower left its own extent in place. The follower now answers
  `Shadowed`, and gets that piece as data. Sending every listed range as data was rejected on paper: after an interrupted resync it would copy the chunk into each layer.
  A probe for room describes such a piece as data too. An independent review found that it did not, which stored nothing wrong, but would have had a full follower refuse the piece every 10 ms.

## Tests
`a_resync_removes_a_write_that_only_the_followers_branch_has`, in `model/tests/scenarios/forks.rs` and in `node/tests/scenarios/roll_calls.rs`. The second also has a snapshot below the write, and a restart.
Both fail with `ResyncOnlyLeadersChanges` planted. The model has no layers in this scenario, and no test has a follower whose index is too large to be cached.
