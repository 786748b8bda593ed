# An independent review of the protocol

Bounded search finds short executions. This review looked for long ones: it read `crates/storage/consensus`
and `docs/protocol.md`, took each argument in turn, and tried to build an execution that breaks it.
Every finding below was then played against the real `Group`
(`cargo test -p parvol-consensus --test interleavings`), where it failed before its fix and passes
after. What is said to hold was argued by hand only.

## Findings

**1. An acknowledged write was lost after one rolled-back disk (C1, C9).** A suspect that won with
every voter's vote took itself for cleared. But "every voter" means those that it remembers:

| | |
|---|---|
| Term 1 | A leads A, B, C and promotes the learner D. Only D hears of it. |
| Term 3 | D stands, and needs three of four. A votes. The request to B is delayed. |
| | A is restored from an image older than the promotion. |
| Term 2 | A wins with B and C, seals with C alone, and acknowledges a write. |
| Term 3 | B gets the request and votes. D wins on term 1's lineage, and the write is an orphan. |

Clearing by a leader already shut out such strangers, by waiting for every voter to join. A winner
now clears itself by the same rule. Waiting only when there are learners would be quicker, but a
voter whose removal was dropped can be the stranger too. The price: a suspect that wins waits for
its slowest voter, as it already did when a second member was suspect.

**2. A leader with a slow disk stopped counting itself.** Two followers can commit an entry, and the
leader can apply and release it, before its own write finishes. The completion then found no entry,
and `stored` kept a hole for the rest of the term. With one follower down, that stalls a change of
members or `strict` ordering at once, and every write 65,536 entries later. This needs no fault but
a slow sync, so it was the likeliest to be met. A late completion now fills its slot.

**3. A learner could veto every election (C7).** A alone holds D's promotion. B wins without it, D
joins B's lineage, and B dies before C does. A needs D, which has a later lineage; C needs A, which
has a longer log; D cannot stand. Three of four were up, and stalled for good. Learners are now
offered a lineage only when it is sealed, so some voter always stands at least as high.

**4. A candidate that could not finish its merge starved the others (C7, C10).** A keeps an entry
that only it has, finds it damaged on sending it, and now has the best standing and a merge that
cannot end. B and C could elect each other, but A stood again at every timeout and they backed it.
It now withdraws for one timeout and tells them to stand. Relying on the order of the host's timers
was rejected, since the core cannot see it.

**5. Damage to an entry applied past a hole blocked the seal (C10).** Being applied, it was reported
as sound and never asked for; being past the prefix, no copy could replace it. A voter that needed
it never joined. Such damage now rewinds `applied` to its prefix, which also removed a special case
from copies.

**6. A write could land between a `Prepare` and its `Resolve` (C3).** Overlapping writes were put off
only once the `Prepare` was applied. One admitted sooner was overwritten by the earlier border
write. They are now put off from its admission. Our own gateway holds such a write back anyway.

**7. A copy that was given up in silence froze the follower.** It applied nothing for the rest of the
term, and the leader never went quiet. It now drops a copy that its log has overtaken.

**8. An idle follower ignored polls for ever** if its leader's replica was gone and that node was up,
as when a removed leader is destroyed before it hands over. A voter's poll now makes it check.

**9. After damage, a follower acknowledged applied entries that were not synced.** They were already
committed, but the membership barrier believes acks. It now saves first. No loss was built from this.

**10. A damaged intent could not be mended (C10, C13).** It counts as applied, yet is in no block, and
every copy must carry it. With its owner gone, a leader could repair no replica until the next
attach. It now asks the others for that entry. Handing over instead needs no new message, but two
damaged holders would trade the lead for ever.

## What held

- **Two rounds instead of three.** Accepting a lineage *is* the seal, because a replica accepts only
  with every kept entry in hand and then refuses older lineages. Tried: chains of unsealed lineages,
  an orphan dropped under one and kept by the next, a crash between the save and the sweep.
- **A majority of only the new voters at the barrier.** Three of four contain a majority of either
  three, and two of three meet every three of four. Tried: rival changes from different terms, a
  change that arrives in the merge, a candidate two changes behind, a leader holding its own removal.
- **A voter during a copy.** Each block shows the last write at or before the checkpoint, or a later
  final one. That survives aborted and repeated copies, a second source that has applied less, a
  crash between the copy and the join, and the receiver becoming a source.
- **Suspects clearing each other.** Sound while at most one has really forgotten. Tried: acks, votes
  and `Clear` from past incarnations, arriving after newer ones; a stale leader as the clearer;
  clearing as a learner; a rolled-back leader standing again in its own term.
- **Skipping a committed entry**, with the look-behind cut short by a cover or a fourth overlap;
  **reads** across changes of members; **fences** answered by a stale leader; **border writes**
  across two takeovers.

## Left as it is

- Two disks that really forget, before either is cleared, are outside the model.
- A dead voter's replacement that dies during its promotion stalls two healthy replicas.
- A slot with only a damaged copy, while another voter is suspect, waits for the operator.
- An election needs two syncs within `Timer::Merge`. A host must lengthen its timers when they keep
  running out, or slow disks never elect anyone.
