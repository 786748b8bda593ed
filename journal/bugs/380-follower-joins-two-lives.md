# 380. A follower joined the entries of two lives of its leader

## How it showed
By reading, and then in two model scenarios. The owner writes P twice. A's first life has the first write in slot 3, and B lacks slot 2. A is resumed unnoticed, and answers both from slots 1 and 2 with C.
B fills its hole with the second write, and so applies the two in the wrong order. It has every command once, so the others are rebuilt from it, or nobody sees a fork. The older write is then read (C2, C3).

## Cause
An entry said nothing of the entries before it. The checksum of [284](284-ack-for-another-life.md) was thought to cover this, but it only keeps the ack from counting.
It also leaves out the slots that the follower believes committed, and the second life's notices make it believe that of the first life's entries.

## Fix
The leader keeps a hash chain over its term's entries, and sends each with the value before it. A follower keeps the values at the edges of its holes, and refuses an entry that does not fit a neighbour.
Its acks carry the first two, so the leader learns that it was restored. That costs a multiplication at each end, 9 bytes in an entry's message and about 13 in an ack. It was not timed.

284 had rejected a chain because a hole breaks it. But a hole only puts the check off until it is filled. One that is never filled is [384](384-election-joins-two-branches.md).

## Test
The first two of `model/tests/scenarios/forks.rs`, with a planted fault.
