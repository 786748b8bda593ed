# Why an append waits long for its witnesses

## The problem

In the safe mode a mount delivered only 62 to 90% of `steady`'s log. An append spent about 400 µs in the leader before it was sent, although the [witnesses'](witnesses.md) round trip alone takes 70.
[Pledges](pledges.md) cured that and weakened C8. What was built changes only who is asked when, and which work goes first.

**A mount now delivers 92 to 97% in place of 70 to 80, with a p99 a tenth lower. The goals, 98% and a p99 within a tenth of the waived mode's, are still missed.**
Figures are from the benchmark machine (32 virtual cores), with TLS, 200 chunks and a disk each. Times are in µs.

## Where the wait goes

This is one trace of 1,670 appends, from before the changes. Each column is taken by itself, from the moment at which the entry gets its slot.

| | Announced | A follower reads it: first; second | It echoes | The leader reads that | It reads the owner's | It has two witnesses | The entry leaves |
|---|---|---|---|---|---|---|---|
| p50 | 33 | 106; 169 | 143; 239 | 242; 359 | 257 | 313 | 358 |
| p90 | 110 | 221; 329 | 303; 442 | 477; 638 | 542 | 568 | 644 |

**No one place has it.** A message waits 70 to 140 for the receiver's present step to end, and what it causes leaves 30 to 70 later, at the end of the next.
Steps are long because a node's loop is idle for only 9% of the time. For each page it advances 3.9 groups, and makes 0.8 sends, 0.75 receives and 0.5 hand-overs to a worker.

Announcements and echoes between nodes never travel behind pages. An announcement to the owner can: it takes the connection of the owner's last request that was no read, which a worker may serve.
That is not the cause. The owner's echo came before the second follower's for 65% of the appends, and keeping it off that connection gained nothing.

## What was built

| Change | Rule | Where |
|---|---|---|
| *The owner is spared* | It is asked about a page only once a follower's echo has taken 1 ms, or while that follower is down or has yet to be in time again. That saves two messages of six. | `Links::can_await_echo` |
| *No needless advance* | An announcement or an echo advances its group only if the term or the leader has changed, or the echo may decide something. The first of two cannot. | `Replicas::witness` |
| *Eager* | A step with news of an urgent entry's witnesses leaves pages unread and advances no other group. Such steps get 300 in a row, and half of the time. | `schedule::precedence` |

The first two are *the savings*. No message is new, so all three work at level 3. The rule of two witnesses is the same, and to ask one later is only what a slow network does.
The model has walks in which the owner is asked late. They also check that every poll which a node saves would have concluded nothing. They found [bug 2880](bugs/2880-resync-refused-after-a-resume.md), which is older.

A follower learns that an announcement is urgent from its connection. A flag in the frame would have needed a new level, since every frame without a payload is marked as urgent.
Eager work ends a step early, where the first trial advanced a group in the middle of one. That could have come before the step has acted on the node's isolation.

## What each gains

Switches in one build, on three clusters. Each gave every row four random turns of 0.5 s, and had its data read back.

| `steady` | The log's p50 | p99 | Appends a second, of 1,000 | The pages' mean wait |
|---|---|---|---|---|
| Before | 1,147; 1,496; 1,122 | 2,902; 2,547; 2,494 | 788; 635; 815 | 4,726; 5,064; 4,576 |
| Eager | 1,190; 1,270; 1,157 | 2,406; 2,509; 2,398 | 786; 737; 807 | 4,806; 4,878; 4,836 |
| The savings | 987; 1,190; 1,044 | 2,319; 2,437; 2,287 | 896; 767; 868 | 4,374; 4,795; 4,358 |
| **Both, which is in** | 1,043; 1,174; 995 | 2,216; 2,336; 2,236 | 865; 795; 897 | 4,515; 4,766; 4,464 |
| Both, and a hold | 983; 1,213; 1,042 | 2,197; 2,388; 2,138 | 905; 749; 867 | 4,572; 4,976; 4,641 |
| Waived | 723; 724; 670 | 1,908; 1,913; 1,726 | 998; 996; 997 | 3,548; 3,714; 3,482 |

The savings bring most of it. Flat out they take 17,200, 16,000 and 17,700 pages a second, against 16,300, 14,800 and 16,900. Eager takes a further 2 to 4% off the p99, on each cluster.
A lone append had a median of 485, 522 and 489, against 481, 528 and 492.

This is `parvol-bench steady --through mount --machines vm --brief --rounds 1 --seconds 3 --size 512M --age 1536M`, in turns. The hold was on, and was removed afterwards.

| The log | p50 | p99 | p99.9 | The longest | % delivered | The nodes' CPU for a request | The local p99 |
|---|---|---|---|---|---|---|---|
| Before | 1,285; 1,402; 1,214 | 2,490; 2,510; 2,590 | 3,381; 3,270; 3,611 | 3,786; 4,050; 4,048 | 76.9; 70.3; 80.0 | 500; 498; 481 | 595; 563; 602 |
| **After** | 981; 1,031; 1,041 | 2,228; 2,301; 2,276 | 3,352; 2,978; 3,330 | 4,714; 7,173; 4,902 | 96.8; 92.3; 92.6 | 428; 441; 434 | 607; 594; 595 |

Not timed: reads, large requests, the log and the pages in one chunk, many logs, and a database. The waived mode runs none of this.

## What it costs

The first pages after a follower stops, or becomes slow, wait 1 ms longer. Where a round trip takes over 1 ms the owner is always asked, as before.

## What failed or was not built

- **[A hold](wait-for-witnesses-hold.patch)** defers pages from the announcement until the entry may be written, within the same budget, and only where round trips have been short. It gained nothing beside the savings, and pages waited longer.
- **A follower that was late once counted as late for 25 ms.** With one packet in a hundred delayed, the owner was then asked about nearly every page. One echo in time now ends that.
- **Deferring a connection that waits for room** lost it its turn, and gave a flood of urgent writes twice its neighbour's share. Such a connection is now read. What remained was [bug 2040](bugs/2040-urgent-writes-gain-when-waived.md).
- **[Eager for acks and the disk's completions too](wait-for-witnesses-variants.patch),** in both modes, was tried only in a run that other tenants of the machine made void. In its one quiet stretch it gained nothing.
- **One message for many groups** needs a new level. A step's messages to a peer already share one send, so it would save only their heads.

## What stands in the way

The typical append still takes about 320 longer than in the waived mode, and the slowest 1% about 400. One append in flight needs a mean under 1,000, and the waived mode uses 700 of that.
The round trip is two more hops through loops that are busy with pages, and a hop waits for the receiver's present step, which no order within the next can shorten.
Followers that got the entry with its announcement, and echoed to each other, would save one of the two hops. That is a new protocol at a new level, and was judged only on paper.

## The first trial

[Its switches](wait-for-witnesses.patch) apply to 9dc65570 after [the patch of the mount's tail](tail-of-a-mount.patch), whose rig both trials used. They knew one log, never asked the owner about a page, and skipped advances that may be needed.
So they gave the most that could be gained: a p99 of 1,945 to 2,077 against 2,348 to 2,579, and 92 to 100% delivered. Their advice, to build `eager` and `hold` first, was wrong.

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
