# Recovery: choose a lineage, not values

## The problem

Out-of-order acks leave holes, and a new leader must settle them. As published, ParallelRaft takes the
highest term found in each slot. A dead leader's entry can then return two terms later, fill a hole
that a look-behind described differently, and overwrite an acknowledged write. The known mend
(ParallelRaft-CE) seals each term, but its public specification never commits, makes no holes and
applies nothing, so it could not be transcribed. About 130 groups recover at once when a server dies,
so the number of synced rounds is the failover time.

## Options

The costs are counted from the message flows. Only the last option was built.

| Scheme | Synced rounds before serving | A follower several terms behind | Verdict |
|---|---|---|---|
| Highest term per slot | 2 | per slot | Unsafe. `make planted` shows what happens without the seal. |
| Multi-Paxos: propose every open slot again under the new term | 2, and every open payload is written again | per slot | Safe only with in-order apply, or with a fence against revived orphans. |
| CE: vote, accept the merged slots with ballots, then seal | 3 | one term at a time | Safe. Each slot and each term's end carries its own ballot. |
| **Lineage**: vote, then accept one record | 2 | one step | Chosen. |

## Why

An entry is made once, by one leader, and named by slot and term. So no election ever has to choose
between two *values*; it chooses only which entries are kept. That fits in one small record, the
lineage, and a replica accepts it atomically with one save. The lineage's term is then the only ballot
there is, as in Viewstamped Replication, and CE's third round falls away: accepting the lineage *is*
moving to the new term, and it takes effect when a majority has.

The price is that a follower holds the entries of two lineages while it joins. Keying entries by slot
*and* term makes that free, and it also removes truncation, the step in which other out-of-order
designs have lost committed entries.

Three smaller choices followed.

- **The longest prefix wins**, as in Raft, though the merge would allow any candidate. It bounds a
  vote by the window, means that nobody can be asked for a checkpointed slot, and makes the argument
  for membership changes Raft's own. A voter that is the better candidate stands at once, so the rule
  costs a message and no timeout.
- **Voters push entries with their vote.** The request says what the candidate has, so there is no
  fetch round.
- **A skip takes its dependants along.** The first plan was to keep a write's predecessors in its entry
  and void it at apply time. But the look-behind already says which slots an entry waits for, and an
  entry that waits for a hole cannot have been answered. Skipping it in the merge needs no state in
  the entry and no rule in apply.

## Wrong turns

- *The membership barrier on both configurations.* Requiring a majority of the old voters as well
  can block for ever: after removing a dead fourth voter, one more failure leaves no majority of the
  old four, though the new three work. A majority of the new voters meets every majority of the old,
  which is all that the argument needs.
- *A removed voter that may still stand.* Raft lets it, for liveness. With forgetful disks that breaks
  clearing: a candidate that is not a voter is not among those whom the leader asks, and can hold a
  vote that the suspect has forgotten. It now stands as if its log ended before its own removal.
- *A follower that applies the live log during a copy.* It never needs a second pass, but for a while
  it can neither lead nor supply what it acknowledged, so one more failure strands a write. Freezing
  apply keeps it a voter with a valid checkpoint, and passes that shrink do the rest.
- *Collecting border decisions.* A "forget" command seemed necessary until we noticed that all writes
  across one border overlap. They go one at a time, so one slot for the decision is enough.
