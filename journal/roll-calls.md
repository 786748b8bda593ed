# Roll calls and forks

## The problem
A replica that is restored with its memory, and one that notices nothing, are a majority. They served a new owner old data while the third was up and had the write
([265](bugs/265-one-peer-hides-a-restore.md), [266](bugs/266-nodes-restored-together.md)). A restored leader could also fill its slots again, which left replicas that differed.
[protocol.md](../docs/internals/protocol.md#roll-calls) has the rules.

## The options
All but the last were judged on paper.

| Option | Verdict |
|---|---|
| Every commit waits for word from both followers | It prevents forks while both are in reach. But each request then waits for the slower link. |
| One fixed witness confirms all decisions | The first life can change the witness, unless that takes the 5 s of a lease. |
| Entries leave only once two of the followers and the owner have echoed | No slot gets two entries. It adds a round trip to every write. |
| The owner's numbers decide the slots | Both lives would make the same log. But a leader would have holes, which is another protocol. |
| A follower watches the sender's clock | Time would decide safety, and an idle link shows nothing. |
| Ask everyone at fences and elections, and repair forks afterwards | Chosen. A write carries one more number, and waits for nothing more. |

Fences alone are not enough. After an election, the third replica's forgotten entries look like any orphans.

## What it costs
In virtual time. A healthy takeover takes one more round trip. With one node dead by a crash it takes two. With a silent one it takes 1 s, or until that node has been silent for 5 s,
however many chunks there are. An election's questions travel during the candidate's save.

## What failed on the way
The simulator was taught these restores, and played 600 to 2,000 of them after each step.

| Step | Result |
|---|---|
| Roll calls, and forks found by the sets of commands | 201 of 600 never fell silent ([272](bugs/272-restored-follower-is-not-sent-what-it-forgot.md)). Seven were wrong. |
| That fixed | 11 of 2,000 were wrong, and ten of those retained at most 32 entries. A resync began at the follower's released prefix, which already showed the other branch. |
| It begins where every voter had acknowledged, and shared entries have a checksum | 1 of 2,000. A packet was 250 ms late, and the probe had 175 ms, so the holder counted as lost at an election. |
| A probe has 262 ms, and a fence waits for a voter whose applied entries were dropped | None of 2,000. |

A node that could be called, and could not call, first held each election up for seconds. It now answers along the asker's connection, as does one that is isolated.
A candidate first asked for votes only after its roll call. On saturated disks that made a failover 0.5 s longer, so now only the merge waits.

## What remains
- Forks are now [ended in another way](ending-a-fork.md). An owner that is restored too needs [full rounds](full-rounds.md).
- A holder that is lost at an election drops the entries that it had not applied. The owner then waits, and its successor does not see them.
- Forks were first tested by hand. Bugs [380](bugs/380-follower-joins-two-lives.md) to 384 were found when four doubts from reading were played in the model. All four were real, and the simulator had shown none.
