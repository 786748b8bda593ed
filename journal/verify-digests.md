# `volume verify` digests only what is written

## The problem
A node read each 32 MiB that had any data into one buffer, holes included, and hashed that on its event loop. So a thin volume cost as much as a full one, and every write on that disk waited behind it.

## The choice
The store feeds each checked piece to the digest, in the step that would have copied it, which runs on a disk worker if there is one. A part of 64 KiB is hashed as soon as it is full, and holes are never made.
The digest's value is the same, so replicas on 0.3.0 still compare equal.

Asking for smaller ranges would have needed no change in the nodes. But it keeps the hashing on the loop, and costs a round trip for each written part of a sparse volume.

## What it gains
In single runs on a busy machine, 200 chunks that hold 8 KiB each took 20 s and now take 0.3. The p99 of another volume's writes meanwhile fell from 57 ms to 3.
