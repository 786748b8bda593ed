# Recognising an old copy of a disk

A replica may vote only if its disk has forgotten nothing that it acknowledged (C9). The proof is the witness, a record in the
machine's memory of what the store has acknowledged, or after a clean shutdown the clean mark, which the managers keep.
That was the design of 0.1.0. Both proofs have since been deleted, because they can be restored too (bugs [44](bugs/44-old-copy-with-no-witness-of-the-later-one.md) and [45](bugs/45-restored-mark.md)).

## The problem
An independent review stopped a node, copied its directory, ran the copy, and later went back to the original. The original voted at
once, and an acknowledged write read back as the older data. The witness's file was named after the store's path, so the original
still had a witness of its own, which matched it.

The general fault is that a proof stayed valid after the disk had run without it. Looking for that found three more cases:

| Case | Why the old copy was trusted |
|---|---|
| Clean shutdown, a run on another machine, then the old copy on the first | Both the witness and the clean mark vouched for the closed store, and the other machine used up only the mark |
| The same after a crash | The first machine's witness cannot know of the other run |
| Only the store's file is copied, or the configuration of a block device is moved | The note that said "take the mark back first" was a separate file, so the copy ran while the mark stayed valid |

The first two were reproduced on real processes; the third was found by reading.

## Options
| Option | Verdict |
|---|---|
| Name the witness after the inode or the device number | A copy has another inode, so it fails as the path did |
| Name it after the disk id in the superblock | **Chosen.** All copies on a machine share one witness and its lock. The node id is in the superblock too, so a wrong `id` is refused before anything is written |
| Delete the witness when a clean mark is issued | It could then no longer contradict a stale mark, which restored metadata can bring back |
| Mark the witness as closed instead | **Chosen.** It can still contradict a mark, and cannot vouch |
| Record in the superblocks that a mark was issued | **Chosen.** It travels with every copy. It costs two synced writes at a clean stop and two at the next start |
| Ask a manager at every start, and wait for the answer | It would close the crash case completely, but a node must restart while the managers are down (C12) |
| Distrust a disk whenever its trust id differs from the manager's record | A record can be the older of the two, after an outage or a restore of the metadata. Healthy nodes would then be stopped |
| The managers remember earlier trust ids, and a node tries them once before it serves | **Chosen.** Only a trust id that was seen, and then seen replaced on the same disk, is refused |
| Peers remember each other's trust ids | **Added later**, since with the managers down an old copy still voted. See below |

## What it costs
- If the mark is lost between the node and the managers, for example because the manager stops at the same moment, the node now
  catches up before it votes even though its machine stayed up. Before, the witness covered that. The same holds for
  `--without-manager`, which replaces deleting the note.
- A manager that accepts connections and does not answer delays a node's start by about a second.

In return, a store that is moved to another path keeps its vote, and so does a disk that is put back after an empty one was tried.

## Without a manager
One case was left at first. After a crash the disk runs on another machine, and then an old copy starts on the first machine, which has not
rebooted, while no manager can be reached. Nothing on that machine can know of the other run, so the chunk's other voters must.

| Option | Verdict |
|---|---|
| Put each voter's trust id in the group's members | Not built. It is exact, and would cover new members and joiners too. But it changes the checked protocol, and adds an entry in each of 400 groups to every power loss |
| Number the trust ids of a disk, and refuse a lower number | A disk that is restored from an older image draws a low number honestly, and would need a second restart |
| Each node stores its peers' trust ids in the order heard, and a hello lists the caller's earlier ones | **Chosen.** A hello that is overtaken by a later connection's is ignored, so a dead process cannot displace a live one |

Remembering was not enough. A leader clears a suspect on the third voter's confirmation, which that voter gives without ever hearing from the
suspect. So the suspect's node now delays the leader's word until every other voter has said that the trust id is stored.

It costs one synced write on each peer for each new trust id, and up to one ping interval of 50 ms before a replica votes again. A replica that is cut
off from one voter now stays a suspect until that heals. A copy that is started by mistake while no manager is up displaces the running original,
which stops and has to catch up.

## What remains
The manual of 0.1.0 listed it. The case to know: the later run got its vote from `parvol node trust`
while another voter was down, and that voter and the old copy then meet with no manager.

## Evidence
Five of the first eight tests in `parvol/tests/disks/copies.rs` were run against the old binary, and all five failed. The simulator gives each
machine one witness and never moves a disk, so it cannot find these cases. It checks only that the managers never refuse a legitimate
node, which held for 600 seeds.
It makes the same check of the peers' refusals. `node/tests/scenarios/old_copies.rs` has the cases without a manager.
