# Encryption at rest

## The problem
`grep` found a table's rows in every node's store and in every backup. dm-crypt under the nodes leaves the keys on the storage servers, and the backups plain. dm-crypt above a volume works for `attach`, but
a mount, its standby and its snapshots would each have to manage a device-mapper target, and trimmed space would read as noise.

## Where
| Option | Verdict |
|---|---|
| In the nodes | They would hold the keys, which C27 forbids, and each write would be encrypted three times. |
| In each front end | Three copies of it: NBD, the kernel's and the blocking one. NBD's workers could do the work, but they also hash the data for the nodes, and a hash of plain text must not leave the host. |
| **In the volume library, as a request enters and as it ends** | Chosen. It is ten lines, nothing below sees plain text, and the simulator runs it. It costs time on the gateway's loop, which is measured below. |

## The cipher
Time to encrypt 8 KiB as 16 sectors, with the allocation of the result. Each is the best of 200 runs on one core of an AMD EPYC with VAES.

| Option | Time | Verdict |
|---|---|---|
| `xts-mode` 0.6 over `aes` 0.9 | 31.5 µs | No `unsafe`, but it takes one block at a time. That is several times all else that a gateway does for a page. |
| **AWS-LC's XTS, through `aws-lc-sys`** | 1.36 µs | Chosen. The library is linked already, for TLS. `aws-lc-rs` has no type for this mode, so it takes five calls under `unsafe`. |
| Our own tweaks around `aws-lc-rs`'s ECB | | Safe Rust, but a mode that we would have written ourselves. Not built. |
| XTS over 4 KiB | | A write may be one sector, and would need a read first. Not built. |
| AES-GCM with a stored nonce and tag | | It would detect changes and hide equal versions. But each sector needs 28 more bytes in every format, and it still would not detect an old version. Not built. |

The tweak is the sector's number and nothing else. With the volume's id in it, a clone, a restore or a salvage would need the key.

## Holes
A node answers a read of unwritten or trimmed sectors with zeroes, which would decrypt to noise.

| Option | Verdict |
|---|---|
| Nodes list the holes in each answer | A new message, and backups, which count in blocks of 4 KiB, would need the same. |
| Write encrypted zeroes for each trim | No thin space. |
| **A stored sector of zeroes is a hole** | Chosen. No message or copy changes. Whoever can write to the nodes can zero a sector, but could also trim it. |

## Keys
| Question | Chosen | Not chosen |
|---|---|---|
| Where the wrapped key is | In the volume's record, of which each replica has a copy for `manager recover` | A header in the volume, as LUKS has. A rollback would bring the old key back, a change would need the owner, and a wrong key would show only after the takeover |
| When the key is checked | Before an epoch is asked for, and again against the attachment | By the manager, in the request to attach. A takeover from a plain mount stops that mount before it sends the request |
| What a mount or a standby keeps | The data key | The user's key or the command. A crashed gateway would then stay down after a `rekey`, or while the key service is away |
| Passphrases | Refused where they can be told. At first any valid base64 was taken, and an independent check got words through. Text with no digit and three quarters in lower case is now refused | A slow hash. Every node has the wrapped key to guess at, and an error message that a command prints would be taken for a key |
| Copies | Take the encrypted sectors, so a backup's host needs no key | A new data key for each. `clone --encrypt` does that on request |
| Older programs | Level 3, and version 2 of a backup's records | A new field alone. 0.3.0 would ignore it, and restore noise |

A backup's records never change, so after a `rekey` an old backup has the old wrapping. A restore that is given a key therefore tries the wrappings of all the volume's backups there.

## What it costs
903d8e02 on the benchmark machine, 32 virtual cores, in the waived mode. A plain and an encrypted cluster took 14 turns of 0.5 s each, in three runs for each front end.

```sh
parvol-bench steady pages --encrypted --volume-only --through nbd --machines metal --brief --rounds 1 --seconds 7 --size 256M --age 512M
```

| Runs in order | NBD, plain | Encrypted | Mount, plain | Encrypted |
|---|---|---|---|---|
| `steady`: the log's p50, µs | 448; 478; 466 | 499; 493; 453 | 776; 847; 844 | 794; 927; 916 |
| Its p99 | 1,266; 1,276; 1,318 | 1,432; 1,322; 1,207 | 2,785; 3,641; 3,143 | 2,998; 3,601; 3,281 |
| % delivered | 100 | 100 | 97.2; 89.4; 92.6 | 94.5; 86.3; 89.1 |
| The gateway's CPU for a request, µs | 151; 167; 161 | 173; 171; 166 | 224; 226; 225 | 230; 230; 230 |
| `pages` a second | 34,647; 35,720; 33,429 | 34,469; 36,234; 36,132 | 22,057; 21,603; 20,186 | 21,725; 22,110; 21,073 |

The median ratio of the p99 is 1.04 on both. The runs scatter by more than the goal of 5%, so they show only that the cost is near or under it. The gateway's CPU grows by about 5 µs a request, of which the cipher explains 2.7.
The pages' rate does not move, since the gateway's loop is not what limits it.

Not measured: the safe mode, processors without VAES, and a log beside long reads or writes. One of 1 MiB holds the loop for 170 µs, and one of 32 MiB for 5 ms. If that matters, the next step is to encrypt those on the worker threads.

## Checks
| | |
|---|---|
| The scenario `encrypted-under-every-fault`, in the safe mode | 52 faults of 35 kinds with snapshots and a reader, and no violation. No disk had the plain text of the last write |
| 16 new seeds of the simulator, with snapshots | All passed, and no drive had plain text |
| [An independent audit](following-the-manual.md#encryption) | No plain text or key outside the gateway's host |
