# Bulk payloads stay off the event loops

## The problem

With [workers for the sockets](worker-threads.md), a node's loop still hashed every byte, copied it into aligned memory and, on tmpfs, copied it again.
That was 31% of the loop under pages, 46% under writes of 1 MiB and 67% under reads. An urgent write waited behind it.

**All figures are on tmpfs, from one or two runs of 1 s on 32 quiet cores, unless they say otherwise. They only steer.** Runs of the same code differed by 30%,
and d0e0d35 itself by more from one session to the next. Compare only within a table.

## The design

| Work | Now done by | Rejected, on paper |
|---|---|---|
| The store's GMAC of a write | The worker that receives it, straight after the CRC. GMAC is a hash of the bytes XOR a mask of the place, so the loop adds only the mask. The format is unchanged | Hashing after placement. An entry may be applied before it is written, so the index would hold pieces without checksums |
| A gateway's CRC and fingerprint | The worker of the NBD connection, by the same *digest* | |
| Copying a bulk batch into aligned memory | A disk worker, while any connection is offloaded | Always: that adds two hops between threads to a paced batch |
| Checking and assembling a read of 96 KiB or more, and its CRC | One task on a disk worker, for every 2 MiB fetched | A task for each part, of which an aged read has dozens |
| Zeroing a long read's buffer | Nobody. It is a slot in huge pages, and only holes are zeroed | |
| Sending and receiving messages over 128 KiB, above 50 MiB/s | A worker, however idle the loop is | |

The simulator's disk runs a task at once and reports it as a completion, so it covers the store's side of that. It computes no digests:
unit tests compare both ways, and a debug build asserts that a digested checksum equals the direct one.

## Long transfers

Transfers of 1 MiB a second, by `parvol-bench`, read back. Each row includes those above it, and none has the gateway's digest.

| | Writes | Reads | |
|---|---|---|---|
| d0e0d35 | 987, 595 | 1,143, 885 | |
| The design | 1,464, 1,745 | 1,794, 1,574 | kept |
| A Unix socket's send buffer of 2 MB | 1,569, 1,650 | 2,207, 1,829 | kept at 1 MiB; `net.core.wmem_max` caps it |
| CUBIC in place of this machine's BBR | 1,699, 1,659 | 2,494, 2,157 | left to the administrator |
| Workers that never poll | 1,521, 1,629 | 2,233, 2,341 | |

Then with fio alone. Four threads read and check, since one that checks seemed to stop near 2,200. The writes were not read back.

| | Writes | Reads |
|---|---|---|
| d0e0d35 | 895 | 1,430 |
| The design, with sleeping workers | 2,249 | 2,255 |
| **and long reads on two connections** | 2,345 (2.6x) | 4,015 (2.8x) |
| The design without digests | 2,321 | |
| The design with the loop copying writes | 1,878 | |
| The design under TLS | 1,522 | |

**The goal of three times is missed.** The roofline is one thread's TCP send, about 410 µs for 1 MiB on loopback, or 2,400 a second for each connection.
Only a sixth of that is the copy. Writes are at that limit, so digests raise no rate here, and only free the loop. Reads are at twice that, with the NBD socket's thread 82% busy.
Writes would need second connections between the nodes too, and the receivers and the leader's loop are nearly as busy as the senders.

The log's p99 under `deep-log` was 1,073 and 4,080 µs before, and 465 and 1,745 after. With long messages left on an idle loop it was 1,761 and 3,391.
The ranges overlap, so that gain is likely and not shown.

## Whether workers poll

Uniform pages over 8 chunks, 256 in flight, from one thread of fio, read back:

| | Thousands a second | The nodes' CPU a write, µs |
|---|---|---|
| Before, with four workers a loop that poll | 49, 50 | 230 |
| The design | 70, 73 | 206 |
| Four that sleep | 52, 67 | 120 |
| Two that poll | 43, 71 | 170 |
| Two that sleep | 65, 70 | 98 |

**I chose two that sleep from this table alone, and that was wrong.** With one hot chunk, each step sends only a few pages, and the leader's loop spent a fifth
of its time on waking workers. On another machine one chunk fell to 1.27 times d0e0d35, from 1.6 to 2.0. Skewed pages in one chunk, 64 in flight, not read back:

| | Thousands a second |
|---|---|
| d0e0d35 | 53 |
| Two workers that sleep | 52, 51; on a second cluster 66, 70 |
| They nap for 25 µs after a short turn, so that commands gather | 59, 63 |
| They poll for 60 µs | 57, 64 |
| Without digests | 59 |
| With the loop copying writes | 48 |
| Under TLS, with three workers | 59, 64 |

Neither remedy stands out from the noise. So a loop has three workers for pages, and **a worker polls only while it has one connection.** One chunk then polls as it
did before, and over many chunks most workers sleep. That rule was reasoned from these runs, and not itself timed. A hot chunk again costs more CPU a write than under d0e0d35.

## Four volumes on three servers of four disks

Each volume had four chunks and 64 skewed pages in flight, and fio checked what it read back. They took 143,000 pages a second with two sleeping workers a disk,
123,000 with one and 141,000 with none. The run of d0e0d35 beside them was cut short. Against its [earlier best](many-disks.md) of 26,500, with 24 chunks a volume, that would be 5.4 times.

## Not done

- TLS now encrypts urgent and short messages before bulk. What it adds to the log's p99 was not timed again.
- Four cores were not timed. There a disk gets one worker, for long reads, and connections get none.
- A mount's gateway still copies and hashes on its loop, since FUSE and the kernel's NBD session have no worker.
