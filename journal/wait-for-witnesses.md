# Why an append waits long for its witnesses

## The problem

In the safe mode a mount delivers only 62 to 90% of `steady`'s log. An append spends about 400 µs in the leader before it is sent, although the [witnesses'](witnesses.md) round trip alone takes 70.
[Pledges](pledges.md) cured that and weakened C8. This trial changes only when messages travel and which work goes first.

**It took a sixth off the p99, and is not in the product.** It is [a set of switches](wait-for-witnesses.patch) that [cut corners](#what-the-patch-lacks), and no test or fault has been run with them.
The patch applies to 9dc65570 after [that of the mount's tail](tail-of-a-mount.patch), whose rig it uses. Figures are from the benchmark machine (32 virtual cores), with TLS, 200 chunks and a disk each. Times are in µs.

## Where the wait goes

This is one trace of 1,670 appends. Each column is taken by itself, from the moment at which the entry gets its slot.

| | Announced | A follower reads it: first; second | It echoes | The leader reads that | It reads the owner's | It has two witnesses | The entry leaves |
|---|---|---|---|---|---|---|---|
| p50 | 33 | 106; 169 | 143; 239 | 242; 359 | 257 | 313 | 358 |
| p90 | 110 | 221; 329 | 303; 442 | 477; 638 | 542 | 568 | 644 |

**No one place has it.** A message waits 70 to 140 for the receiver's present step to end, and what it causes leaves 30 to 70 later, at the end of the next.
Steps are long because a node's loop is idle for only 9% of the time. For each page it advances 3.9 groups, and makes 0.8 sends, 0.75 receives and 0.5 hand-overs to a worker.

Announcements and echoes between nodes never travel behind pages. An announcement to the owner can: it takes the connection of the owner's last request that was no read, which a worker may serve.
That is not the cause. The owner's echo came before the second follower's for 65% of the appends, and keeping it off that connection gained nothing.

## The switches

| Switch | What it does |
|---|---|
| `own` | The owner's announcements avoid the connection for pages. |
| `notouch` | A page's announcement, or an echo that is no longer needed, does not advance its group. |
| `noown` | The owner is not asked about pages, which saves two messages of six. |
| `eager` | News for the log's group advances it and sends at once, before the rest of the step. Urgent connections go first (`ufirst`). |
| `hold` | From an append's announcement until it has the entry to write, a node takes no pages from its workers, advances no other group, and sends short messages only beside the log's. That lasts 300 at most. |
| `lazy` | Short messages for pages share one send in each 150. |

Two clusters each gave every row three random turns of 0.5 s. The waived row is a switch too. The first run may have been stopped before it had read its data back.

| | The log's p50 | p99 | Appends a second, of 1,000 | The pages' mean wait |
|---|---|---|---|---|
| **As it is** | 1,002; 1,154 | 2,315; 2,418 | 898; 789 | 4,245; 4,566 |
| Waived | 682; 753 | 1,746; 1,886 | 998; 998 | 3,514; 3,849 |
| `own` | 1,159; 1,111 | 2,488; 2,283 | 799; 830 | 4,626; 4,685 |
| `notouch` | 1,132; 1,125 | 2,338; 2,321 | 816; 826 | 4,681; 4,581 |
| `own`, `noown` | 948; 1,099 | 2,098; 2,285 | 938; 832 | 4,191; 4,534 |
| *Savings:* all three | 871; 1,093 | 2,078; 2,172 | 988; 834 | 4,062; 4,349 |
| `own`, `eager` | 1,059; 1,127 | 1,879; 2,008 | 884; 838 | 4,661; 4,877 |
| **`own`, `eager`, `hold`** | 982; 945 | 1,912; 1,808 | 939; 974 | 4,708; 4,714 |
| **That and the savings** | 860; 1,052 | 1,949; 1,906 | 992; 881 | 4,357; 4,918 |
| The savings, `lazy` | 1,073; 1,100 | 2,244; 2,163 | 855; 868 | 4,830; 4,778 |
| All | 1,149; 870 | 2,217; 2,014 | 812; 930 | 4,867; 4,912 |

The tail gains most from `eager`, which [gained nothing in the waived mode](urgent-first.md). `lazy` loses: on the second cluster both of its rows carried under 10,000 of the 12,000 pages.

## By the benchmark

The row with the first cluster's best p90 was the savings with `eager` and `hold`. It took turns with no switches, in one build, three times:
`parvol-bench steady --through mount --machines vm --brief --rounds 1 --seconds 3 --size 512M --age 1536M`.

| The log | p50 | p99 | p99.9 | The longest | % delivered | The nodes' CPU for a request | The local p99 |
|---|---|---|---|---|---|---|---|
| As it is | 1,204; 1,022; 1,300 | 2,348; 2,374; 2,579 | 3,269; 3,189; 3,881 | 4,025; 3,712; 4,942 | 81.2; 92.0; 75.6 | 487; 464; 496 | 602; 553; 604 |
| **With them** | 942; 924; 1,060 | **1,945; 1,980; 2,077** | 2,592; 3,084; 3,128 | 3,546; 4,420; 3,982 | **98.7; 100; 92.2** | 432; 432; 447 | 619; 505; 682 |

The ranges of the p99 and of the CPU do not meet. One run still misses the 98% that a result needs to count.
In a trace with these switches the typical append spent 168 in the leader before it was sent, against 406, and the loop was idle for 22% of the time.

## What the patch lacks

- **`noown` never asks the owner about a page,** so pages stop when a follower is lost, and wait for one that is slow. It must ask once the followers' echoes are late. The trial gives only the most that this could save.
- **It knows one log,** by the index of the chunk that last had an urgent write. With many logs on a node, holds could follow each other and starve pages, so they need a budget.
- **A hold polls, and assumes a short round trip.** Where that is over 300, it costs all of that and gains nothing.
- **`notouch` skips an advance that may be needed,** as when an announcement makes a follower leave its term, or an echo is for a reader's round.
- Nothing was measured with the log and the pages in one chunk, in the waived mode, with pages flat out, or with a database.

**Build `eager` first, and then `hold` with a budget.** They leave every message in place, and were as good without the savings. Both change the order of a step, and so the seeded tests' timing.
