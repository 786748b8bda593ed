# Recognising the writes that a database waits for

## The problem
A write of 8 KiB or less was taken for a log append. The [recorded traces](database-traces.md) show how wrong that is. In PostgreSQL's, 1% of the
log's writes are that small, and 91% of its other writes are. Half of MariaDB's log writes are larger. So PostgreSQL's pages went first, and its commits waited for them.

## Signs of a log
| Sign | Verdict |
|---|---|
| Size | See above. It remains the rule for a volume on which no log is being written. |
| The FUA flag | Not used. A database that opens its data files with `O_DSYNC` would make every page urgent. This was not tried. |
| Nothing else is in flight | It is true of 13 to 15% of the data writes in both traces. |
| The write continues the last one exactly | It is true of only 5 log writes in each trace, and of 4% of MariaDB's data writes. |
| **It continues or rewrites the end of a write that has been answered, three times in a row** | Chosen. |

The gateway remembers the ends of 512 recent writes, and follows up to twelve logs. The class travels in each frame, so that the leader's
connections and every replica's store follow the gateway's decision. It is not stored, so an entry that is sent again from a log is classed by size.

| Share that is urgent | Log: by size | by behaviour | Data: by size | by behaviour |
|---|---|---|---|---|
| PostgreSQL | 1.3% | 99.5% | 91% | 6.3% |
| MariaDB | 50% | 99.97% | 0% | 1.5% |

The constants were chosen with these two traces at hand, so other databases may fare worse.

## What went wrong on the way
- PostgreSQL moves to another file every 16 MiB, and three appends were missed each time. That was 0.9% of them, enough to decide the p99. A log that has fallen silent now
  vouches for one new sequence, which is believed at its second write.
- Hot pages that are neighbours look like a log: 3.5% of such a workload was urgent. A log never returns to what it has just written, so a write there now ends it, and
  no log is believed nearby. That leaves 0.5%.
- The first version of that rule also counted the pages that lie just *before* a log's first block. It lost the log for its first MiB, and `steady`'s p99 went
  from 1,810 to 2,572 µs in short runs. The rule now covers only what the log itself wrote.

## What it gained
These runs only steer: 1 GiB, aged by 1 GiB, on a quiet machine, three alternating rounds of 3 s. The final check of the data did not finish. The old binary is 83426b5 and the
new one 701d8e5, so they differ in more than this change. Each figure is the log's p99 in µs, one for each round.

| Workload | By size | By behaviour |
|---|---|---|
| steady | 815, 659, 725 | 831, 709, 709 |
| small-pages | 881, 1,155, 1,270 | 537, 922, 709 |
| large-appends | 1,745, 5,014, 2,073 | 635, 1,417, 799 |
| postgresql | 1,051, 1,598, 1,226 | 1,024, 1,518, 1,104 |
| mariadb | 1,079, 878, 1,723 | 832, 726, 1,529 |

The traces carry only about 2,000 writes a second, so little is in the log's way in them.

A second comparison, on the machine called B in [pacing-writes.md](pacing-writes.md), alternated ee59cb7 with 66ba202, which also has the changes described there.
Each of its three runs had one round of 5 s on 2 GiB, aged by 4 GiB, and was read back. A share in brackets was delivered; all others delivered over 99%.

| The log's p99, µs | ee59cb7 | 66ba202 | Medians |
|---|---|---|---|
| steady | 1,663, 1,663, 1,712 | 1,499, 1,466, 1,614 | 0.90x |
| small-pages | 2,007, 3,031 (90%), 3,391 (92%) | 1,499, 1,368, 1,352 | 0.45x |
| large-appends | 3,359 (80%), 5,407 (58%), 5,210 (50%) | 1,516, 1,548, 1,565 | 0.30x |
| postgresql | 1,373, 1,495, 1,561 | 1,293, 1,310, 1,244 | 0.86x |
| *pages a second* | 21,130, 20,120, 17,773 | 25,592, 26,101, 23,536 | 1.27x |

Under PostgreSQL's trace the nodes used 9% more processor time for each write. In one run of `pages` the longest wait was 35 ms, where the old code's longest was 12.

## Holding pages in the gateway did not help
A node holds pages back from its disk while an urgent write is in flight, but still receives and forwards them. We expected a gain from holding them in the gateway instead,
for up to 1 ms. Commit 8e6d8b7 does that, with `PARVOL_TRIAL_HOLD_MICROS=1000`. In five alternating rounds of 3 s on 768 MiB, `steady` had a p50 of 528 µs against 481 without
the hold, and a p99 of 1,139 against 1,106. We did not find out why, and did not try it at full size.

## Logs that do not wait
A log with 32 writes in flight continues a write that has not been answered, as a file that is being copied does. But its writes are as long as the commits that they hold, while a copy's are
all of one length, or are cut at 256 KiB. So a write that continues the last one exactly, with another length, now counts as if it had waited.
In a test with appends of 4 to 60 KiB, 99.9% are urgent, where size alone makes it 13%. In the two traces, no data write ends three such steps in a row. Of the file system's journal writes, 97 of 110 and 3 of 26 do.

Two logs were already recognised. One that was striped over eight files was not always, because the table held only eight, and now and then a page passes for a log.

## What is left
- A node believes a gateway's classes. Bulk writes cannot starve, but one volume's urgent writes can delay another's.
- The gateway still reads a long append from its NBD client in the same portions as pages.
- A log is classed by size if it does not wait and its writes are all of one length, or if each write begins a fixed distance after the last.
