# Limits on a volume's requests and bytes

## The problem
An operator had no way to restrain one volume, and a neighbour that read flat out cost a log 140 times its p99. A plain limit would move that harm inside the limited volume, where its log would queue behind its own checkpoint.

## Where it is enforced
A volume has one gateway, so a bucket there is exact and needs no messages. The rejected options below were judged on paper.

| Option | Verdict |
|---|---|
| Stop reading the client's socket | An urgent write would wait in the socket behind bulk |
| A queue in front of `Volume::submit` | To let urgent writes pass, it would need its own overlap tracker, timeouts, abandonment and bound on memory |
| Hold a request between `overlap` and `session` | **Chosen.** It keeps its claims and its room, so all four exist already |

Without a limit nothing is queued or allocated, and a request costs a few comparisons. That cost was not measured.

## How urgent writes go first

| Option | Verdict |
|---|---|
| One bucket, with urgent writes at the head of the queue | A request larger than the bucket must leave a debt. After 32 MiB at 100 MiB/s, the log would wait 220 ms |
| Urgent writes are charged and never wait | With no log every small write is urgent, so random 4 KiB writes would have no limit |
| Bulk saves up its tokens before it goes | A large request would wait even on an idle volume, and a reserve for the log would need a size |
| Urgent writes are charged to the volume's bucket, and wait only for a second one that counts them alone | **Chosen** |

In any interval, at most the limit passes, plus one full bucket and one request of each kind. The second bucket alone would let a flood of small writes starve reads for ever. So urgent writes that
have had to wait, while bulk waits too, get 90% of the limit. A log that stays within the limit never waits, and never pays that.

In virtual time (`client/tests/volume/limits.rs`):

| Limit and load | Result |
|---|---|
| 1 MiB/s; a write of 4 MiB, then a read, then 128 appends of 8 KiB | Each append takes under 2 ms. The read goes after 4.9 s, so the appends were counted |
| 100 IOPS; 1,200 urgent writes and 200 reads at once | About 910 writes and 100 reads in 10 s |

## Smaller choices
- **New limits start with full buckets.** One write of 32 MiB under a mistaken 64K would otherwise block the volume for eight minutes after the mistake was put right. Hearing the same limits again refills nothing.
- **A bandwidth under 64K is refused,** since `--bandwidth 100` is a forgotten unit.
- **The oldest wait leaves out limited requests until they are sent.** Leaving out only those in the queue is not enough: a write that overlaps one of them waits as long, and `status` would call it stalled.
- **The I/O timeout includes the wait,** because it promises an answer within that time.
- **The limits have a revision.** A late copy of a request would otherwise undo a later one, and `manager recover` could not tell which node's copy is the latest.

## What is left
A mount's block device has a queue of fixed depth. Writeback that fills it makes the log wait in the kernel for a place, which comes at the limited rate. This was not measured.
