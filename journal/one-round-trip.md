# Two round trips against one

## The problem

A write goes from the gateway to the leader and on to a follower, and back: two round trips. A volume
has one writer, so the gateway could send a log append to all three replicas itself. Across machines
that should halve the wait.

## The design that was tried

A small write that overlaps no unanswered one goes to every replica. Each syncs a *record* of it and
answers with its term, unless it is suspect or fenced. The leader also gives it a slot, as ever. Once
the leader and one other have answered in the same term, the gateway answers its client. It still
treats the write as unanswered until the leader's ordinary answer, so overlapping reads wait and
overlapping writes name it. A record is dropped when its command is done or its epoch is over. Votes
would carry the records, and a new leader would admit them after the seal and before anything else.

Commit c76ac15 has all of that but the last sentence, behind `PARVOL_UNSAFE_DIRECT`, and the relay
that makes the distance. It does every write and sync that the whole design would.

## The numbers

Real processes, one cluster, a volume for each way, in turn; medians of three rounds of 2 or 3 s.
Every block was read back after each run of appends, and the replicas compared at the end. The relay
holds every byte for 0.95 ms each way on all links, and adds some time of its own. The machine was
under a load of 56 to 88 on 32 cores, so trust the medians and not the tails.

| 4 KiB, one at a time | Two round trips | One |
|---|---|---|
| 2 ms apart, on disk: appends, p50 | 5,210 µs | **2,769 µs** |
| the same, p99 | 11,207 µs | 8,290 µs |
| the same beside pages, p50 (neither delivered the offered rate) | 8,716 µs | 3,555 µs |
| 2 ms apart: one block rewritten, mean | 5,352 µs | 5,064 µs |
| loopback, on tmpfs: appends, p50 (range) | **121 µs** (97 to 125) | 153 µs (91 to 208) |
| the same, p99 (range) | **453 µs** (264 to 506) | 700 µs (651 to 717) |

So it does halve the wait for appends to new blocks over a long link. But:

- **A log whose last block is rewritten gains little.** That is how PostgreSQL and InnoDB write small
  commits. The next write overlaps the one that was just answered early, so it takes the long way.
  At best every other commit is quick.
- On a short link it loses. The gateway sends three times the bytes, and every replica syncs each
  append twice.
- Inside one data centre a round trip is nearer to the loopback row than to the first.

## The choice

Two round trips. The gain is real only between zones, and the price is a second way for a write to be
durable, which every part of recovery would have to respect. None of this was built or proved:

- votes that carry records, and their admission before a fence, so that no answered write is refused (C6);
- that a record which one voter holds cannot bring back a write that a later owner saw absent (C5);
- records across a change of members, a streamed copy, a suspect and damage (C9, C10);
- a bound on the records that a replica keeps, and finding them again after a restart.

It was never put through the model check, the simulator or `make faults`, and without recovery it
would fail them. If volumes come to span zones, this is where to start.
