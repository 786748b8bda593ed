# 2841. A resync erased the odd branch of a fork, unseen

## How it showed
A review of the journal found it among [what was left](../deleting-the-fork-repair.md#what-it-costs-and-what-is-left), although C8 says that the odd replica keeps its writes.
A new scenario showed it with no planted fault. The leader and the owner are resumed, and the holder of their last write is heard only after the others have released the rival entry. A resync then replaced an answered write, and nothing said so.

## Cause
A comparison needs entries that both sides have. A chunk state has only the sum of its commands' fingerprints, from which nobody can tell whether one command is among them.

## Fix
A replica already saved the last slot that every voter had acknowledged, which no fork precedes. From level 4 on it also saves a 16-bit hash of each of the next 2,048 entries as it releases them.
A resync begins with the leader's hashes, and a follower that has another entry under the same name is set aside. The leader has applied its own, so a majority has held that, and the follower is the odd one.

| Option | Result |
|---|---|
| Keep the leader's hash chain, in memory | It ends with the term. The leader would step down on seeing the fork, and its successor would erase the branch. |
| One checksum, at the last slot that was sent to that voter | The voter may end at any slot before it, and cannot compute the rest. |
| Refuse a resync that moves a block's stamp back | Stamps are coarse, a piece has been replaced by the time that it shows, and an entry that is not applied has none. |
| Set aside whatever cannot be compared | Every long absence would need an operator. |
| A hash of every released entry | It has no bound. |
| Send all 2,048 with each resync | Built first. A resync at 6 KiB/s no longer ended. So the leader leaves out the slots that the follower has not reached. |

**Cost.** A new variant of the stored state and of the message that begins a resync. Nothing while every voter keeps up.
Once a chunk has released entries that a voter lacks, after 16,384 or under pressure of memory, each of its checkpoints is up to 4 KiB longer until that voter has caught up.
A replica cannot tell whether its odd entry was answered. So one that a resync used to put right now waits for the operator, as it always did if it returned before the release.

## What is left
A resync still replaces the branch at level 3; if some voter was over 1,024 entries behind when the image was taken; if the leader or the follower has itself had a resync since the fork;
and for a branch of one entry, once in 65,536 times. C8 names the first two.

## Test
`the_holder_keeps_its_write_although_the_others_have_released_the_rival` in `node/tests/scenarios/shared_machines.rs`, also after a change of leader and a power cut. It fails with the fault `ResyncUnseen`.
`from_level_4_on_that_follower_keeps_its_branch` in the model, where both sides have released their entries. The tests of how a resync replaces a branch now run at level 3 in the model and the node, and with that fault in the simulator.
The fault is also added to a test in `mistaken_trust.rs`, which demands that a loss goes unreported without the ids of trusts.
