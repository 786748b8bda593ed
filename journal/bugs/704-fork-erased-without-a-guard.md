# 704. A replica whose log has forked is erased although only one other holds its data

**This bug is open.**

## How it showed
A first form of the model's check of [bug 700](700-sound-replica-erased.md) found it. A leader is resumed from an image of its memory, a follower does not notice, and the log forks.
The replica whose branch has all commands supersedes the other, or both others. They erase themselves, and acknowledged writes are on one disk until a resync ends.
Nothing is lost unless that disk fails too, which is a second loss beside the restore.

## Cause
`Supersede` asks only that its sender holds all the receiver's commands. The guard of a reset does not fit: the sender need not lead, and elections wait until the fork is gone,
so waiting for a second holder would never end. A mend needs a prefix that both share and a leader to send it.

A follower also empties itself at the end of a resync if it has a snapshot in another slot than its leader, which only a fork causes (`group/resync.rs`). If it waited, it could be elected and serve a wrong snapshot.

No fix has been built. A forked replica could keep its blocks as a log-only one from `unforked_through` on. That would shorten the window and help a salvage, but such a replica still cannot serve.

## Test
`known_issue_a_forked_replica_is_erased_although_one_other_holds_its_data` in `model/tests/scenarios/roll_calls.rs`. Other runs of the model count this erasure as a part of the restore.
