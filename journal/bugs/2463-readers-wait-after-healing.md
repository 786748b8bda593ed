# 2463. A reader waits for good on a disk position that the manager has forgotten

**This bug is open.** It is left only after the metadata was restored or rebuilt, or had refused writes. It loses nothing, and an attached owner is served.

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

A fence carries the same positions, so a takeover waits in the same way. A new attachment gets the manager's positions, so starting the gateway again should end the wait.

## Fix of the manager's restart
A manager gives gateways only positions that it has [stored](2562-new-manager-forgets-positions.md), and stores a volume's latest before an attach, a first layout or a reader's question. So the next manager has them, and tells the node.
That costs such a call one transaction if a position has moved. While the metadata refuses writes it gives the latest all the same, since a wait is better than old data.

## Options
| Option | Result |
|---|---|
| The gateway gives up a position if only that voter lacks one, and all the others are trusted and agree to a new round ([2463-lone-older-copy.patch](2463-lone-older-copy.patch)) | Built and reverted. It ended the wait, but [gave old data](2560-second-older-copy-looks-lone.md) beside two restored disks. |
| A stalled reader takes the manager's positions, even if they are earlier ([2463-fix.patch](2463-fix.patch)) | Both seeds passed. But it drops the evidence also when two disks lack it, or the other holder is absent, so reads could go back. |
| A manager hands out only stored positions | **Built,** once storing them had become cheap. A restore of the metadata brings the wait back. |
| The gateway tells the node or the manager | Not built. Any reader could then make two nodes older copies, and stop every volume on them (C14, C22). |
| The leader just serves beside the other voters | Not built. The reader would wait again whenever one of them is down. |

## Test
`known_issue_a_position_that_only_a_gateway_has_holds_it_up` in `node/tests/scenarios/older_copies.rs`, for a reader and a takeover, and for a leader's disk and a follower's.
The manager's part is in `manager/tests/positions`.
A fix must also pass the three tests after it, in which the position must not be given up.
