# A queue is not a loss

## The problem
At three quarters of its load, a pause of one second left a cluster with waits of 6 to 15 s and thousands of elections. Short of cores it never recovered.
The remedies for a lost packet or a dead node all ran on fixed timers, so the work for a request grew with its wait.

The load here is 100 volumes of 20 chunks on three nodes, with stores in memory, in the safe mode. Each volume has up to 64 writes in flight. The nodes' *best rate* is what they carry with one in flight on each volume.

## The request that starved
A trial build logged each admission, entry and answer of one chunk in 20. Two different things held the oldest requests.

| Where it waited | Seen | Bug |
|---|---|---|
| Between two nodes | An entry was read by its follower 2.8 s after it was sent. In runs without an election, one such socket held 7.7 MB unread, of which a turn reads 256 KiB. Turns took up to 130 ms. | [2861](bugs/2861-new-work-starves-old.md) |
| Between two leaders | Admitted, and never sent. It was admitted again 5, 7 or 13 s later, in another term. Meanwhile the nodes graded each other as stuck. | [2862](bugs/2862-long-turns-fail-path-checks.md), [2863](bugs/2863-overload-moves-leaders.md) |

The runs that had this log all had elections too. So a wait of 7 s with none was not followed entry by entry: it rests on the socket's length, and the 16 MiB that its sender may queue behind it.

**Two wrong guesses.** The 7 s matched `GIVE_UP`, but no gateway gave up a connection in the run that counted them. And the queue of new connections held under 40, which is less than a second.

## The options
These were tried in this order, each on top of the last. They are single runs on six cores of a crowded machine, so they are only good for choosing.

| Change | What it gave |
|---|---|
| None | After the pause, 55% of the offered rate, 31 KiB for each write, and no recovery |
| A budget for quick copies, timeouts from the usual wait, and a ration of 48 requests in a step | 90% and 14 KiB. The queue stayed, since groups still timed out twice for each write |
| The nodes' allowance also with two peers | The queue was gone 2 s after the pause. With 16 KiB pages a flood still gave 64% of the best rate, and commits took up to 4.9 s |
| A ration of 2 once 256 commands are open, and blocked groups in turn | 93% with pages, and commits of 1 s at most |
| A late pong is allowed for; long turns put no bulk off; groups repeat after a quarter of the allowance | On two cores the longest wait fell from 9.4 to 1.7 s. The last run's stores were also allocated in advance |

- **One budget for everything** was the plan, and was dropped on paper. One that is small enough for 100 gateways would take seconds to search for the leaders of 64 stalled chunks. Only the answers tell a queue from a stall, so only quick copies have a budget.
- **A hard window of open commands** would cap the rate of slow disks, and a stalled chunk would fill it. A small ration costs nothing while steps are short.
- **Rationing a single volume** made the tests of floods take four times as long, since each step retries the parked requests. A few volumes cannot outnumber the peers' connections anyway.

## The result
The old and the new program ran in turn on the benchmark machine, and each cell has the three runs. The data was read back. The four loads ran at once, each on cores of its own. A flood offers twice the best rate for 60 s.
The new program lacked the last row of the table above, [2862](bugs/2862-long-turns-fail-path-checks.md)'s rule for long messages among it, and rationed from two volumes on.

| | | Before | After |
|---|---|---|---|
| A pause of 1 s at 75%, on eight cores | % of the offered rate | 85; 75; 94 | 98; 98; 98 |
| | The longest wait, s | 4.2; 5.7; 2.4 | 2.0; 1.6; 2.8 |
| | Elections | 667; 10; 667 | 0; 0; 1,899 |
| A flood of 4 KiB, on six cores | % of the best rate | 75; 75; 93 | 114; 117; 107 |
| | The longest wait, s | 8.2; 10.1; 4.7 | 4.8; 4.3; 4.7 |
| | Elections | 12,462; 9,088; 10,480 | 3,559; 0; 0 |
| A flood of 16 KiB | % of the best rate | 33; 32; 45 | 150; 128; 139 |
| | The longest wait, s | 23; 19; 17 | 2.5; 3.5; 2.7 |
| | Elections | 7,969; 1,321; 0 | 0; 0; 1,303 |
| 20 nodes and 80 volumes on two cores | Writes a second | 2,062; 2,323; 2,654 | 3,998; 4,000; 3,840 |
| | The longest wait, s | 56; 55; 23 | 10.1; 1.3; 1.4 |
| | Elections | 1,387; 1,989; 2,169 | 26; 0; 158 |

A queue lets the nodes work in batches, so a flood gets more than the best rate. On two cores it got all that it offered, so that cluster was not overloaded for the whole minute. In the first second after each flood, no wait was over 20 ms; before, some were 0.9 s.

Lost packets cost the log no more than before. This is the final program, with `make bench ARGS="--blocking --dir /dev/shm --machines vm --depths 64 --rounds 1 --age 512M --seconds 4 --sweep-seconds 1"`.

| The log's p99, µs | Before | After |
|---|---|---|
| Healthy | 756; 876; 720 | 930; 694; 684 |
| 0.1% of packets lost | 977; 883; 1,199 | 976; 774; 737 |
| A slow follower | 948; 787; 927 | 954; 747; 836 |
| That, and 1% lost | 4,280; 4,531; 4,681 | 4,477; 4,359; 4,655 |
| The same, its p99.9 | 6,720; 10,745; 7,479 | 10,271; 9,269; 10,918 |
| The same, its p99 with `strict` ordering | 4,576; 6,644; 4,789 | 7,975; 4,277; 7,730 |

The last two rows may be worse. Their ranges overlap, and a run has only 2,000 appends.

## The price
- Beside a standing queue, a gateway leaves a dead leader later by twice the usual wait. The nodes take up to 2 s in place of 0.35, now also in a cluster of three.
- A node that is slow and also overloaded keeps its chunks until its pongs are 200 ms late.
- Where appends take 25 ms or more, a lost packet is left to TCP.

## What stands in the way
- **Some overloads still bring elections,** as five of the twelve runs above did. Those runs kept no logs. The cases that were traced elsewhere had two causes. A store that grows in memory, on a starved processor, keeps its writes waiting for 0.4 to 2 s. That is a hung disk, and is rightly treated as one.
  Stores that were allocated in advance waited 13 ms at most, and two floods of 40 s on such stores had no election.
  Or other programs take one node's core for 8 ms in every 100, just before its queue forms, and it hands over.
- **The whole queue gathers at the slowest leader,** since a volume's depth is shared by its chunks. So the longest wait is three times the mean or more.
- **Groups still repeat entries to a follower whose disk, and not its loop, has a queue of over 200 ms.**
