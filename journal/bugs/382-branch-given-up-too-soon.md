# 382. A branch of a fork was given up for one that did not hold its writes

## How it showed
An independent review doubted the first two cases below, and the third was found while they were fixed. In the first two, B held the only copy of an answered write, and was erased (C1).

| Case | Cause | Fix |
|---|---|---|
| The owner was resumed too, and used a number again | Only numbers were compared. | The sender adds its other commands to the receiver's, and the fingerprints must add up to its own. The receiver checks that its commands are still those. |
| A had the write only in memory, and lost power | Unsynced entries counted. | Only applied entries count, and synced ones before any hole. |
| B supersedes A. Before that arrives, A catches up and supersedes B | The receiver did not ask who wins a tie, so both could give way. | It applies the same rule as the sender. |

The first two now end as [270](270-fork-with-commands-on-both-sides.md) does, with a wait. So does a fork whose better branch has released an entry that the other lacks, since its fingerprint is gone.

## Test
Three in `model/tests/scenarios/forks.rs`. Each was seen to fail. In the third, the old rule left the chunk without a leader.
