# 700. A leader erased the replica that had the only second copy

## How it showed
An independent test of the replication core found it, on real processes. C is down while A and B acknowledge 64 MiB. A is killed with one page that B never got.
C returns, the owner vouches, B is elected, and C goes away before it has caught up. A returns, and B tells it to erase the chunk.
Then B's disk comes back old or empty, or B is down and the operator runs the `node trust` that `status` advises. 60 to 64 MiB read as older data, while health and `verify` say ok.
A leader that served erased two replicas in turn in the same way.

## Cause
After a restart a replica cannot tell which entries past its checkpoint it has applied. If a vouched election has dropped one, it says `Diverged`.
The only cure was a reset, and no rule asked who else held the data. An unsealed leader reset at once just when the third voter was absent.

The model missed it twice over. It booked a reset as a loss to a fault, so the erased copy still counted. And it stopped counting copies at a vouch that followed a rollback.

## Fix
- **A replica whose applied prefix is kept is mended** (`group/mending.rs`). It keeps everything, and joins after a resync has replaced what either side changed after that prefix.
- **A reset waits until two other complete replicas hold all that the follower may hold** (`may_erase` in `group/redundancy.rs`). That rests on `held_twice_through`, like the cutting of a resync.
- The node logs both.

The mend needs level 2. A follower asks for it by an ack that says `Joining`, and then `DivergedHolding`. 0.2.0 would take the note of an unfinished mend for that of an ordinary resync.
At level 1 there is only the guard, which takes a follower to hold every sealed slot.

## What was rejected
| Option | Why not |
|---|---|
| The guard alone | With the third node dead for good, the chunk would never serve again after plain crashes. |
| Asking the store for the stamp of the doubtful range | Stamps are exact only for cached leaves and unmerged trims. The doubt would be rarer, and as harmful. |
| Taking a follower to hold a whole window past its prefix | The simulator's seed 39 stalled: a full follower held nothing there, and could be neither mended nor reset. `DivergedHolding` names its last slot. |
| Putting that slot in an old field of `Diverged` | A leader could not tell which meaning it had. The guard also took that upper bound for a lower one when both followers had diverged, and so missed their holes. The new message has both bounds. |
| Counting only voters that have joined | In the model's walk 3,000,001,705 both followers were in doubt, and each waited for the other. One that has diverged now counts for what it holds, and a log-only one is completed before the seal. |
| Joining as a log-only replica that keeps its blocks | Such a replica sends no resync, so the loss of the leader's disk would still end the chunk. |
| Noting a mend's blocks in `foreign` like those of any resync | That note says that all earlier slots agree. After a crash in the middle, the replica joined with the dropped write in its blocks. It is the planted fault `ForgetUnfinishedMend`. |

## Cost
- A chunk that needs the returning replica for its majority now waits for the mend, also for reads. That copies what changed since all three voters last agreed, where a reset copied the whole chunk.
- A replica that cannot be mended waits, and its chunk with it, while the third voter is down or log-only and is not known to hold its data. That takes a rolled-back disk, a full disk,
  or a snapshot that the replica froze just before its crash and the leader has yet to apply ([bug 705](705-diverged-replica-waits-for-the-third.md)).
- At level 1 it also waits after plain crashes, until the third voter returns or the operator runs `parvol cluster upgrade` ([bug 1075](1075-diverged-at-level-1-waits.md)). Two such replicas wait for each other ([bug 1074](1074-two-diverged-at-level-1.md)).
- A replica in the middle of a mend cannot win a vouched election ([bug 1076](1076-mend-loses-its-leader.md)).

## Test
`model/tests/scenarios/mending.rs`. With the old rule planted as `ResetAnyDiverged`, two of its runs break C1.
The model no longer counts a copy that a reset has erased. It also checks, by what owners were told and after any vouch, that a replica gives up an acknowledged write only if two others hold it.
The simulator checks the same by owners' commands whenever a voter gives up its blocks (`sim/src/copies.rs`). `no_replica_is_erased_while_it_has_the_only_second_copy` shows that the old rule fails there too.
A fork's erasure still has no guard: [bug 704](704-fork-erased-without-a-guard.md).
