# What many peers cost a write

## The problem

A write cost the nodes [1.8 times as much CPU](work-per-page.md#thirty-peers) among 30 nodes as among 3. The goal is 1.15. **It is missed: the ratio went from 1.51 to 1.33** by the method below.

## How it was measured

`make scale-peers` runs the same 30 nodes on the same 15 cores, first as ten clusters of 3 and then as one of 30. Ten volumes of 90 chunks each keep 64 pages in flight,
the stores are on tmpfs, and every history is judged. The load is flat out, because a node with time to spare polls, which hides what a write costs.
The earlier 1.8 came from another set-up, and is not this one's "before".

## The profile

On a busy machine, before any change:

| | 2 peers | 29 peers |
|---|---:|---:|
| Packets for a write, with TCP's own acks | 4 | 23 |
| Short sends, with the receiver's half of loopback, % of samples | 11 | 24 |
| Long sends | 6 | 4 |
| Receives; waits for sockets | 8; 5 | 6; 8 |
| All of the kernel | 45 | 56 |
| The largest walk over the peers (`NodeHealth::condition`) | | 0.4 |

A write needs six messages: a request, two entries, two acks and an answer. Among 3 nodes several share each send. Among 30 few do, and two kinds of message *grew with the delay*, which they then added to:

- **A late challenge** went to one more peer for each millisecond that it had waited, and always to the lowest ids first. A round trip of 2 ms made every challenge late.
- **A pong that was 8 ms late** started a comparison. Every peer that was then pinged pinged back on every beat, so each node sent 2,320 pings and pongs a second.

## What was tried

Three runs of 4 s each on 32 virtual cores (AMD EPYC), in turn, with one binary and [switches](cost-of-peers.patch) (against 00801e5). The host was noisy in the first run, and in the second for the first four rows.
So trust the packets more than the times.

| With 29 peers | Nodes' CPU a write, µs | Packets a write | Thousands of writes a second |
|---|---|---|---|
| Before | 316, 281, 279 | 11.0, 10.4, 10.3 | 42, 51, 52 |
| Only: pages share a challenge for four round trips, and 5 ms at most | 319, 260, 243 | 10.4, 9.4, 9.1 | 41, 55, 61 |
| Only: a late challenge gains a peer every 5 ms | 333, 275, 239 | 11.3, 10.2, 9.8 | 39, 52, 62 |
| Only: six busy links are pinged every 25 ms, and the others every 100 ms | 369, 276, 231 | 10.6, 9.4, 9.1 | 30, 51, 64 |
| **All three, which were kept** | **271, 227, 244** | **8.6, 8.3, 8.2** | **51, 65, 60** |
| and acks wait up to 2 ms to share a send | 264, 196, 261 | 8.5, 8.2, 8.4 | 53, 76, 56 |
| and both acks and pages do | 291, 223, 308 | 8.6, 8.0, 8.7 | 46, 67, 45 |
| and *long turns*: 1 MiB of bulk, which never gives way to short messages | 246, 185, 228 | 8.5, 8.0, 8.2 | 56, 81, 64 |
| and long turns, at most one in each millisecond | 237, 202, 223 | 8.8, 8.5, 8.6 | 58, 72, 66 |

| With 2 peers | | | |
|---|---|---|---|
| Before | 201, 186, 190 | 4.0, 3.9, 4.1 | 67, 79, 78 |
| **Kept** | 192, 175, 183 | 3.6, 3.9, 3.8 | 72, 85, 81 |
| and long turns, at most one in each millisecond | 157, 137, 167 | 2.6, 2.6, 2.7 | 81, 101, 85 |

Late challenges now also start after the node's own id. That had no switch, so "before" has it too.

On three nodes and a disk, the log's p99 under `steady` was 1,827, 1,198 and 1,417 µs before, and 1,581, 1,343 and 1,466 after: no difference that these runs can show. It was not measured among 30.
Under `pages` the nodes' CPU for a page fell from 268, 257 and 254 µs to 242, 235 and 223.

The price is that a paused leader's followers may notice 75 ms later, in a cell of more than seven. That is reasoned, not measured.

## What was not kept

- **Waiting to share a send.** It saved no packets. A link carries about 150 entries a second, so the next one is 7 ms away, and a whole write takes 10.
- **Long turns** gain 7 to 19% here, and [perhaps as much between machines](separate-machines.md#the-second-run). But a log append would wait behind a mebibyte at each hop.
  A node already takes long turns when it has no log and no reads, and a node of a real cluster always has some.
- **Fewer, timed turns** would add up to a millisecond at each hop of the log. They also help 3 nodes more than 30.
- **TCP's settings**, in single runs on a busy machine, where the kept design's forerunner had 10.7 packets a write. Asking for delayed acks after each receive gave 12.6, and CUBIC in place of BBR 12.4.
  The default least timeout of 200 ms gave 9.1, and 7.9 with delayed acks, probably because Linux delays an ack by no more than that timeout. But [a lost packet](system-calls.md#lost-packets) would cost ten times as much.
- **Sends that share one system call or submission** were not built. Entering the kernel is about 1% of the samples. The rest of a send is TCP and the wake-up, which a ring does for each socket too.

## The distance left

Six messages make 8.3 packets, against 3.8 among 3 nodes, and each further packet costs about 13 µs. For 1.15, 30 nodes would need under 6 packets a write, which is fewer than its messages.
No way of sending does that while a link is idle between messages. Placement could, if a node's chunks had their followers on a few peers. [That slows rebuilds](placement.md), and was not tried again.
