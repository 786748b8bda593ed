# 1104. Four walks through a fork fail

**This bug is fixed from level 3 on.** With [witnesses](../witnesses.md) one resume forks no log, so no repair can stall. The walks of `model/tests/witnesses.rs` check that. The rest of this page is about 0.3.0.

## How it showed
The walks through [forks](../ending-a-fork.md) moved to new seeds, and 4 of 10,000 failed. In 7000004237 and 7000004617, a replica gives up an acknowledged write. In 7000005103 and 7000008212, no leader is elected.

## The losses
A leader answers a write with one follower's help, and is resumed from an earlier image of its memory. That follower, now the only holder, wins an election, and is deposed before it has applied the write.
A replica that had led its term told a roll call only of the slots that it had applied, although an earlier leader may have answered others.
So the resumed replica saw nothing that it lacked and won with the third, and the holder dropped the entry. The logs need not fork. That rule is in 0.2.0 too.

**It takes a resumed machine. Crashes alone cannot do it.** After a crash both holders still have the write, so every majority has a vote that brings it, whatever the roll call says.
A roll call can only make a candidate wait or give way. Before the fix, the scenario below lost the write with a resume, and kept it with a crash in the same place.

## Fix
`LogSummary::answerable` also holds the slots that the term history seals. No format changes, and nothing on the path of a write. The holder makes the summary, so the fix works at either level once its node is upgraded.

## The stalls
Each branch has a command of its own, and a term begins before the fork is seen. Only that term's leader may then adopt the older term's entries, since a follower may have applied entries of both branches.
All three restart before it has overtaken. A replica knows only in memory that it has led, so all refuse every `Adopt` from then on, and every candidate waits for its rival. Both branches are kept.

[A patch](../adopt-after-a-restart.patch) also lets a replica adopt if it has applied nothing past `unforked_through`. With it both walks pass, as do all 30,000 from 7000000000.
It was not kept. A resume can leave that slot too high, so it might turn a stall into a misordered write, and no scenario or search has run with it. Nor does it help replicas that have applied more.

## Test
`a_write_outlasts_a_short_term_of_its_only_holder` in `model/tests/scenarios/roll_calls.rs` failed before the fix, and the test after it has the crash. The two walks that lost a write now run with the others.
`known_issue_some_walks_through_a_fork_fail` in `model/tests/proof.rs` has the two that stall.
