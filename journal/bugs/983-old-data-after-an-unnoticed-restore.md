# 983. After a restore of memory that no peer notices, an owner or a reader can get old data

**This bug is fixed from level 3 on, as far as it can be.** A reader's read needs [two witnesses](../witnesses.md), and the owner is one, which ends case 1. `a_reader_reads_no_old_data_beside_an_idle_owner` was its expected failure.
In cases 2 to 4 the owner is resumed too, so the slow or lost holder alone knows of the write. For writes that is [proved](../impossible.md#2-a-resumed-owners-write-while-the-holder-is-slow). For reads it rests on the attempt below, which failed.

## How it showed
C8 and C22 stated it as a limit, and a review of the known bugs asked for it to be closed or proved. A leads, and commits a write with B. A is resumed from an earlier image of its memory, and C notices nothing.

If nothing that knows of the write can be reached, [no fix is possible](../impossible.md#1-a-resume-that-looks-like-a-pause). An independent review found that the limit was wider than that. In these cases something knows:

1. A reader reads while B is lost, and the owner lives.
2. The owner is resumed with A, but is a virtual machine of its own. B is up.
3. The owner is resumed with A. B was lost when the image was taken, and is up now.
4. The owner is resumed with a node, B is lost, and the only node that has seen the machine's later life restarts. The owner vouches.

## Cause
The one that knows is not asked, since every such request would have to wait for it. In case 4 it has kept what it saw only in memory.

## What is fixed
Case 1 lasted for as long as B was lost. A replica that refuses the owner now remembers the answered commands that it named, and serves no reader without them.
And when a reader asks the manager about a chunk, the owner is told to check that chunk with its next query. So a reader gets old data for about a second at most, and not at all once the owner has asked.

A mark on the leader alone did not hold in the scenario, so followers keep it too, and across terms.

## What was tried
**Every read waits for every voter that is not lost,** whatever the boot id, and writes do not. That is [reads-ask-every-voter.patch](../reads-ask-every-voter.patch), and it ends case 2 in all three of the scenarios' restores.
But it breaks C7's promise that a slow node holds no client up, and three fault tests that allow a client 15 ms fail:

| Test in `node/tests/scenarios/slow_leaders.rs` | The slow follower | A client waited |
|---|---|---|
| `a_follower_that_stutters_...`, `a_leader_that_stutters_...` | stops for 20 ms in every 40 | 22 ms |
| `a_leader_whose_packets_are_delayed_...` | is delayed by 100 ms | 201 ms |

A write waits for an earlier read of its range, so the slower follower would hold up writes as well. The patch was not kept.

**Every request takes a [full round](../full-rounds.md).** These are medians of 101 pairs of a 16 KiB write and its read, in the scenarios' virtual time.

| Delay of one follower's packets | A majority | Full rounds |
|---|---|---|
| none | 1.2 ms | 1.5 ms |
| 1 ms | 1.2 ms | 3.5 ms |
| 10 ms | 1.2 ms | 21 ms |
| 50 ms | 1.2 ms | 101 ms |

## What is left to try
These were judged on paper only.

| Case | A fix | Its cost |
|---|---|---|
| 1 | The manager holds each reader's query until the owner has checked since. | About a second for each read, while any node of the chunk is down. |
| 3 | Each request waits for a new probe of a lost voter. | 262 ms for each request beside a node without power. |
| 4 | A node syncs each cookie before it answers the ping. | A ping then waits for the disk, so a hung disk looks like a dead node. |
| all | A hypervisor's generation counter, read before each step. | It exists only on some platforms. |

## Tests
`a_leader_that_the_owner_has_shown_to_lack_a_write_serves_no_reader` in `node/tests/scenarios/shared_machines.rs` failed without the fix. `manager/tests/set_backs.rs` has the manager's part.
The `known_issue_` tests in `shared_machines.rs` show cases 1 and 2, and the one in `restored_owners.rs` case 4. Case 3 has no test.
