# 2463. A reader waits for good on a disk position that the manager has forgotten

**This bug is open.** It loses nothing, and the owner is served.

## How it showed
On e1912917, 2 of 600 new seeds ended with "C7: waited in vain for the answers to readers", after every fault had healed:
`parvol-sim replay 2494231000359` and `parvol-sim replay 3354974000061`. None of 947 seeds on 085a9b93 did.

## Cause
**Verified, by tracing both seeds.** A reader's requests carry how far each replica's disk had got, as a manager told it. One voter's disk lacks that position, yet does not know itself to be an older copy.
So the leader's `check_disks` answers `NotLeader` to every probe, while the followers go on naming that leader.

| Seed | Node | The reader's position | What the disk has passed |
|---|---|---|---|
| 2494231000359 | 3, a follower | 1830 | Nothing of that run |
| 3354974000061 | 2, the leader | 847 | That run ended at 683 |

The manager's log shows neither position as stored. Nothing ends the wait: `NotLeader` does not make a reader ask a manager, and `KnownDisks::learn` never lets a position go back.

**Inferred, from the code and the order of the faults.** A manager hands out positions that it has only in memory, and stores them every 10 s. In both seeds it restarted within 2 s of a restore of that node's disk or memory.
That left the reader alone with the position. The node was never told, so its generation did not rise, which is what ends such a refusal otherwise.
Readers have carried positions since c05686d0, which is later than 085a9b93. That was not bisected.

A new attachment gets the manager's positions, so attaching the reader again should end the wait. That was not tried.

## A candidate fix
With [2463-fix.patch](2463-fix.patch), a reader whose chunk is stalled asks a manager once a second, and takes its positions even if they are earlier.

Both seeds pass with it on e1912917. In 2494231000359 the refusals begin at the same instant and end 1 s later. In 3354974000061 the run takes another course, so that pass shows little.

Nothing else was run, and it has had no review. It has a price: the reader drops evidence of a restore, and is then protected only as well as a new attachment is. Whether that lets its reads go back must be checked first.
The alternative, not tried, is for a manager to hand out only stored positions, which protects readers from fewer restores.

## Test
`known_issue_a_reader_waits_although_every_fault_has_healed` in `sim/tests/readers.rs` plays the first seed, and any change of timing can hide the bug from it. A directed scenario would attach a reader, restart the manager before it stores a position, and restore that disk to before it.
