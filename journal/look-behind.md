# The form of the look-behind

## The problem

A replica may apply an entry past a hole only if it knows that the hole does not overlap it. PolarFS
puts the ranges of the last N entries in each entry, and found N = 2 enough on RDMA. We have 64 writes
in flight, and TCP loses them in runs. The record rides in every entry, to the disk and over the wire,
and the merge reads it too: an entry that waits for a no-op is dropped with it.

## The options

- **The last N ranges**, at 8 bytes each. The leader only copies; every replica compares.
- **A bitmap** of the entries that overlap, over those past the leader's applied prefix or over the
  whole window of 1,024. The leader compares, once.
- **Ours**: the first bitmap in 8 bytes. It gives how far the leader looked and up to three overlaps,
  and the search stops at an entry that covers the range, so a hot page names only its last write.

## The numbers

`cargo bench --package parvol-consensus --bench look_behind`: 500,000 writes of 16 KiB pages over
3 GiB by Zipf's law with exponent 0.9, 64 in flight. One entry in 500 is late to commit, and one in
500 late to reach the follower, each by about five times the usual latency: singly, or in runs of
eight. An entry is *needlessly blocked* if it is applied later than perfect knowledge would allow.
Ours is the shipping `LookBehind::scan`; the rest and the timing of arrivals are modelled in the
benchmark. The machine was very busy (load 150 on 32 cores), so the times are rough. The shares are exact.

| Form | Bytes | Leader, ns | Blocked on the leader | On a follower, single holes | Runs of 8 |
|---|---|---|---|---|---|
| last 2 ranges | 16 | 13 to 19 | 0.0% | 0.0% | 4.5% |
| last 64 ranges | 512 | 16 | 0.0% | 0.0% | 0.0% |
| last 256 ranges | 2,047 | 61 to 73 | 0.0% | 0.0% | 0.0% |
| bitmap of what is in flight | 13 to 20 | 390 to 890 | 0.0% | 19.6% | 3.2% |
| bitmap of the window | 128 | 4,700 to 5,100 | 0.0% | 0.0% | 0.0% |
| **ours** | **8** | 320 to 470 | 0.0% | 19.6% | 3.2% |

The times for ranges are for making the record alone. The comparing that they leave to all three
replicas was not measured. They also get the kindest reading: a slot's range counts as known once any
of the next N entries has arrived.

## The choice

Ours. No form blocks anything on the leader, and only the leader's applying is waited for: followers
acknowledge on sync, and are not read from. So what differs is bytes and work. Ours is the smallest,
has a fixed size, and lost nothing against the exact bitmap that it abbreviates. The 64 ranges that
the paper's form needs for runs of holes would add an eighth to a 4 KiB append.

## What it costs, and a wrong guess

We expected the paper's N = 2 to block the most. With single holes it blocks nothing and ours blocks
a fifth of a follower's entries: once the leader's prefix has passed a slot, later entries no longer
describe it, so a follower that still lacks it waits with all of them. That delays no answer and no
checkpoint, which stops at the hole anyway. If followers ever serve reads, the leader should keep
footprints back to the slowest follower's prefix. The format would not change, and the window's row
bounds the price.

Those blocked entries did cost CPU. Every poll went through all of them, and a leader that was polled
after every input spent 2.7 to 2.9 µs an entry. Now a leader applies only after a commit, a pass stops
at the first horizon that is out of reach, and the scan is a plainer loop: 1.4 µs.
