# 1462. A damaged batch header, or last page of the journal, passes for a torn one

**This bug is open.** It is fixed for flipped bits and destroyed sectors. For a wholly replaced block, three attempts have failed.

## How it showed
The [review of the proofs](../review-of-proofs.md) found that this limit is a choice of format. A node crashes within about 20 ms of a write, and that write's header is damaged. Or both copies of its journal's last page are, and no batch follows.
If the only other holder is absent and no owner vouches, plain trust loses the write.

## Cause
Neither place has known contents, so a recovery cannot know that anything was written there.

## The fix
Each half of a header's block has a copy, and a batch closes when half a block is full. That costs no I/O and needs no level, since 0.3.0 does not read past the first copy.
A batch holds about half as many entries as before, which matters only for bursts of pages.

My first form marked a chunk whenever either copy was sound and a payload was bad. A torn write leaves one of two copies more often than one of one, so 100 of 2,000 power cuts left a mark where 80 had.
Now only the first copy counts for that, which is exactly the old rule.

## What is left
A fault that replaces the header's whole block, or both mirrors of the journal's last page, within about 20 ms of a crash. The disk is then byte for byte one on which that write was torn or never began.
More copies only raise the number of blocks that must be hit: a disk that loses the whole write looks the same under any format with one sync for each append.

A commit of several pages is torn in any of them, so "last page" means any page of the last commit. An earlier commit is [bug 2800](2800-cut-journal-passes-for-its-end.md), and what is left of that is damage which also takes all the later pages that a recovery looks for.
An independent test of the store showed the loss on real processes with `never_restored` and no operator. The other holder now [names the write](2803-left-out-write-dropped-in-silence.md) when it returns.

## The first attempt at whole blocks
[The patch](1462-twin-headers-and-end-marks.patch) writes each header to two blocks, and has each commit write an end mark where the next will begin. That is 4 KiB more for a batch and 8 KiB for a commit, with no further round trip. 0.2.0 should ignore both.
Damage to both copies of a header would still go unnoticed.

The store's tests passed, nine of them changed. But the patch shifts the timing and the use of space in every simulated run. Fixed seeds 28 and 1000000000041 then stalled beside a broken node, and seven scenarios of `untrusted_and_full.rs`, `standby.rs` and `snapshots.rs` failed.
Other changes were in the same build. A scenario of `giving_way.rs` stalled too. That was [bug 1401](1401-leader-gives-way-in-vain.md), whose fix has been taken out of the patch and merged.

## The second attempt
The store's tests passed again, and seven of the node's scenarios failed, all of which pass without the patch. The simulator was not run.

| Scenario | With the patch |
|---|---|
| Five of `untrusted_and_full.rs` | Their setup no longer leads to the stall that they are about. They need a new one. |
| `short_writes_do_not_starve_a_long_one_of_credit` | The long write waits 279 ms, and the limit is 250. |
| `a_rebuild_keeps_its_progress_while_snapshots_are_rotated` | Every pass resumes, but gains only 0.5 of the 3 MiB that it sends. The rest is probably in flight when the next deletion ends the pass. |

From reading, the end marks have a cost too. Power loss alone can tear a commit so that its pages land and its marks do not. Every chunk of that node is then marked, and plain trust no longer covers it.

## The third attempt
The test was whether plain power cuts need more `--accept-loss`. [A test](1462-counting-marks.patch) cuts the power of a simulated store 6,000 times at a random moment, keeps any subset of the unsynced sectors, and counts the marks.

| Marks; KiB written for each request | An append each 1 ms | An append each 20 ms | A save each 0.5 ms |
|---|---|---|---|
| 0.3.0 | 204; 8.3 | 23; 11.6 | 0; 7.7 |
| **Two copies in one block** | 204; 8.3 | 23; 11.6 | 0; 7.7 |
| The patch | **300**; 13.3 | 26; 19.2 | **19**; 15.1 |
| Its end marks alone | 204; 8.7 | 23; 15.2 | **19**; 15.1 |

So the patch fails that test, in both halves. Its twin blocks could pass it by the same rule of the first copy. They would still add half to what a log append writes, and both lie side by side, where one fault of 8 KiB takes them together.
The scenarios were not run with it again, since this had already decided.

## What has been tried, by the kind of fault
Only the first row is a proof.
A recovery must tell a disk that lost an acknowledged write from one that lost power before it. It has only the disk, since the other holder and the owner are absent.

| The block now holds | What could show the write | Outcome |
|---|---|---|
| its earlier bytes | Only another block, written before the answer. | Whatever loses that block too leaves the very disk of a power cut, so no format covers it. |
| other bytes | The same, or knowing its earlier bytes. A header goes to a free block, so those too must be written first. | Either way each batch writes one more block. The three attempts did that, with twins for headers and known bytes for the journal, and failed. |
| anything | Nothing: every start after a crash is taken for such a loss. | Each power cut then needs `--accept-loss`, which would no longer mean anything. |

## Tests
`an_append_outlives_any_flipped_bit_or_destroyed_sector_of_its_header`, and the two `known_issue_` tests in `store/tests/store/damage.rs`. The one in `cuts.rs` has a wide cut.
