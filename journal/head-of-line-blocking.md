# Keeping a lost packet or a slow replica away from log appends

## The problem

Out-of-order acks promise that one slow follower or one lost packet does not hold up the writes
behind it. TCP and a disk's queue can each take that back. `make bench ARGS=--blocking` makes the
conditions for real, under `steady`, and checks every block after each run.

| Condition | How it is made |
|---|---|
| Loss | nftables drops TCP packets as they arrive, and counts them. Loopback in a namespace, MTU 1500, offloads off: a page is 12 packets and an append 3 |
| A slow disk | A FUSE file over the node's store holds each read and write for 10 ms, 256 at once |
| A paused follower | `SIGSTOP`, a second into the run |

**The numbers here are only good for choosing.** They are from tmpfs, so nothing was durable, on 32
cores under a load of 38 to 91. The nodes and the gateway each had a core and real-time priority;
without that, a healthy cluster's p99 ran from 1.7 to 17 ms. Each figure is one run of 5 or 6 s.

## Connections

With one follower slow, every append depends on four transfers, and at 1% loss about one append in
thirteen loses a packet on one of them. Commit 4829ee2 has each option behind a switch.

1. **One connection** between each two processes.
2. **One for each kind of traffic.** The gateway [repeats a late append](lost-packets-at-the-gateway.md)
   on a spare, and nodes leave loss to TCP.
3. **That, with detours between nodes.** A leader that is sent a command twice sends its entry again
   to the followers that have not acked it, on a spare connection. A follower that is sent an entry
   that it has already synced moves its acks to a spare. So the gateway is the timer for every hop,
   and a node on a healthy network does nothing new.
4. **That, with pages striped** over two connections.
5. **Option 3 with better timing.** The gateway waited four times the *mean* latency, which every loss
   raised, and doubled that for each copy. Now it follows the median, and copies at 1, 2 and 4 waits.

| Log p99 in ms, two runs | Healthy | 1% loss, slow follower | Writes/s then, of 13,000 |
|---|---|---|---|
| 1. one connection | 3.6, 5.1 | 6.4, 9.4 | 13,174, 12,307 |
| 2. one for each kind | 0.5, 3.8 | 11.3, 23.7 | 13,057, 12,738 |
| 3. with detours | 0.7, 1.7 | 7.9, 8.8 | 9,143, 9,822 |
| 4. with striped pages | 1.3, 2.6 | 9.2, 11.1 | 13,016, 10,197 |
| **5. with better timing** | 2.0, 1.3 | 5.7, 4.6 | 10,495, 13,075 |

We keep 5. The runs that fell short of the rate are not fully explained: one without any loss
delivered only 8,116, so the busy machine is the likely cause, as the leader's thread also does its
followers' receiving on loopback. A detour ends after 100 ms, since no ping watches a spare.

**A wrong guess.** We expected one connection to be far the worst under loss. It beat option 2: pages
follow every append, so TCP sees a loss at once, while an append alone on its connection waits for a
timer. Separate connections *cause* the 20 ms stalls that the detours then cure. What they buy is the
healthy case, where an append does not queue behind pages.

## A slow disk needs a deeper queue

A store had at most four batches of pages in flight, each of 256 KiB. At 10 ms that is 100 MB/s, half
of `steady`. A slow follower fell behind for good, and a slow leader held the volume to **5,825**
writes a second although both followers were fast. Once a disk takes over 4 ms it may now have 14 full
batches, and the same run gives **12,899**. A fast disk keeps the short queue, which log appends need.
The witness can name 20 batches in flight, so small writes went from 12 to 6.

## The window and the look-behind

Neither needed a change. An append's look-behind covers every entry that the leader has not applied,
and it overlaps no page, so a lost page is never beyond its horizon. The window is 1,024 entries: a page
would have to stay lost for 80 ms while everything else flowed.

## What the benchmark itself got wrong

- The first slow disk answered `fsync`. FUSE locks a file for that, the node's event loop waited for
  the lock in its next write, and a slow leader seemed to manage 1,400 writes a second. No disk does
  that. The relay now syncs each write and has no `fsync`.
- The healthy run came first, while the stores were still growing, which would have flattered every
  ratio to it. The clusters are now warmed up.
