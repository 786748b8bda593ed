# 1525. A node whose reads hang can be elected again after a trust of the other two

## How it showed
The simulator failed 6 of 400 new seeds just after standby room was built. About 2,250 more seeds then had eight stalls. Most have pages of their own now.

| Seeds | Bug |
|---|---|
| 2518648000165 | [1700](1700-restored-voter-gives-up-its-blocks.md) |
| 2518648000060 | [1581](1581-split-trim-lands-in-part.md) |
| 2518648000295, 2761925001624, 3359151000159 | [1481](1481-restored-gateway-waits-in-a-seed.md) |
| 2518648000175, 3359151000511 | [1720](1720-node-without-peers-cannot-discard.md) |
| 2518648000140, 2518648000199, 2761925001575, 3359151000088 | [1721](1721-simulator-awaits-a-refused-drain.md) |

## The stall after a trust
Seed 3359151000144. All three nodes have restarted, and no owner can vouch. Only one has the last entry, and its reads hang. The operator trusts the other two,
and the chunk still waits. In a scenario that took 4 to 19 s, depending on when the trust came.

A follower does without a stalled peer for 3 s (`node/src/health/quorum.rs`), and then listens to it again. But a candidate's roll call waits 4 s for a voter that has
an entry which it lacks. So the stalled node wins again, cannot seal its term, and gives up only after 7 s.

Making the 3 s into 4.5 s cut the worst of 32 cases from 19.3 s to 11.4 s, and 6 s or 23 s did no better. Two cases got 3.6 s slower. The rest is probably the time
for which followers stay with a stalled leader. It was not kept, since it is half a fix, and would delay each election that really needs a stalled node.

## Fix
Commit 01f857f9 fixed it without being aimed at it. A trust, of this replica or of a peer, now also restarts the wait for a silent leader and ends the back-off (`GroupTimer::on_voter_trusted`).
Of 96 cases of the scenario, the worst takes 5.2 s. With only that change undone, it takes 19.0 s again. Undoing the same commit's change to `health/quorum.rs` makes no difference.
The stalled node can still be elected once more, within those 5.2 s.

## Two seeds beside full disks
Both have passed since the timing changed, and neither was fixed.

| Seed | The stall |
|---|---|
| 2761925001663 | One disk hangs and both other nodes are full. The follower needs a resync that has no room, and holds one entry more than the hung voter had acknowledged. The term is never sealed. This is probably [bug 75](75-full-follower-with-the-second-copy.md). |
| 2761925000933 | One node is cut off and another is full, so writes wait. The checker holds that the full one should have room. A trim had been split, so this may be bug 1581. It was not traced. |

## A seed beside saturated disks
In seed 2018178000143 a node is killed, and 71 s later the new replica of one busy chunk is still a learner. Requests are still answered, and no disk is full. It was not traced.

## Test
`two_trusted_nodes_serve_beside_one_whose_reads_hang` in `node/tests/scenarios/partial_faults.rs` plays the scenario, and allows 10 s.
Its former setup cut a node's power amid a write, and failed under two of six seeds. In the one that was traced, plain trust did not clear that node, as for any torn write.
