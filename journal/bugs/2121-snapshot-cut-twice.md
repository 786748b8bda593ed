# 2121. An owner that was resumed with its replicas could give a snapshot other bytes

## How it showed
By reading, and then in a scenario. An image is taken of the owner and a chunk's replicas just as the layout that asks for a snapshot has reached the owner's machine. The snapshot is made, and perhaps backed up.
All are resumed. The second life writes, reads that layout, and cuts the snapshot again. It then reads differently, and the next incremental backup is laid over a base that it was not compared with.

Such a resume loses the later writes, and [nothing can prevent that](../impossible.md#1-a-resume-that-looks-like-a-pause). But the manager knows that the snapshot is made, so this could be prevented.

A manager that was resumed too could also give a second snapshot the id of the first.

## Fix
From level 3 on, an owner places its cut first, and freezes only once a manager has [admitted](../snapshot-groups.md) that placement. An image from before the placement gets no admission, and one from after it has the same place.
Asking before placing would not do, since the image can fall between the answer and the cut.

A snapshot's id now has 16 bits of the request's random token.

## Tests
`node/tests/scenarios/snapshot_reads.rs`, which also shows the other bytes without admission, and `types/src/ownership/cuts.rs`.
