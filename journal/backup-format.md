# The backup format

[The format](../docs/internals/backup-format.md) had to meet five needs at once: an incremental backup after 1% of the 16 KiB pages changed at random uploads at most 3% of the volume;
1 GB/s; memory that does not grow with the volume; a restore from nothing but the bucket; and a deletion that never breaks another backup, even one that is running.
Only the chosen design was built. The figures for the others are arithmetic.

## What is stored

| Option | After 1% of the pages changed | Why not |
|---|---|---|
| Fixed blocks of 2 MiB, named by hash | 1 − 0.99^128 = 72% of the blocks are new. Even at 64 KiB it is 3.9% | Misses the 3% by far |
| An object for each page | 1% | 134 million objects for 2 TiB |
| A chain of differences | 1% | A restore replays the whole chain, and deleting a link means rewriting the next |
| One index of hashes for the repository | 1% | 4 GiB of hashes for each 2 TiB, in memory or paged |
| **Packs of 4 MiB, and a whole index for each GiB** | **1.005%, measured** | |

No pack or index spans a segment. That one rule bounds memory, since four indexes and sixteen packs are held at once. It is also the unit of resuming and of collecting garbage.
What does grow is the table, at 44 bytes for each GiB that has data.

A pack is one zstd frame and is always read whole. Frames for each 64 KiB would let a restore skip dead blocks, but need a hash and an offset for each, and compress worse.

**Packs that are nearly dead.** With 1% of the pages overwritten each night, a pack of 256 pages keeps one alive for about 600 nights, so one kept backup would pin about six times the volume.
The first idea was to upload again every pack that falls under half. But all packs of the first backup cross that line in the same week, about night 69, and those nights would upload many times the 3%.
So each segment moves no more blocks than changed in it, from the emptiest packs. Over 400 nights the largest upload was 2.04%, and the repository peaked at 1.74 times the volume.

## Deleting beside a running backup

Counts of references need atomic updates, which a bucket lacks. The other options:

| Option | Why not |
|---|---|
| Lock files that expire | A paused backup outlives its lock, and then refers to removed packs. Time would decide safety |
| Lock files that do not expire | One killed process blocks everything until an operator steps in |
| One catalog, replaced by compare-and-swap | Directories have no such call in `object_store`, and one damaged object would lose every backup |
| **Each side writes its intention and then looks for the other's** | |

The first version of that removed a backup's records when it was deleted. It is wrong because a listing is not atomic: while a slow deletion lists, a new backup can start from an old one
and finish, and the old one can be deleted, so that the listing shows neither and their shared packs go. Listing twice does not help while records can come and go between the looks.
So records stay until the volume has no backup left. That costs three objects, under 1 KiB in all, for each deleted backup.

The manifest is the only conditional write. Two processes may finish one backup with different plans, and the base's packs may be collected once the first has.

The tests pause each command before each of its calls, and within each listing, while others run. They found two faults in the first draft, both in how a backup starts:
one that was overtaken by its twin left an unfinished record behind, and one that was deleted at once reported a missing object.

## Speed

The goals are 1 GB/s with a directory on tmpfs, and at most twice the log's p99 beside a backup at 100 MB/s. The first runs were of the `dev` profile, on a machine that others kept busy:
three nodes on tmpfs, and 1 and 3 GiB of random data in a 2 TiB volume. In the same runs fio wrote the data at 0.2 to 1.7 GB/s, so they mostly measure the machine.

| Three runs | GB/s at 3 GiB | Peak MiB at 1 GiB | At 3 GiB |
|---|---|---|---|
| `backup create` | 0.55 to 1.35 | 229 to 230 | 225 to 242 |
| `backup restore` | 0.25 to 1.21 | 181 to 207 | 248 to 306 |
| `volume clone` | 0.42 to 0.78 | 104 to 152 | 88 to 152 |

The log's p99 beside a backup was 0.6 times that without one in one run, and 3 times in another. A restore's memory is bounded by its 16 workers, but these sizes are too small to show where it levels off.

On a quiet machine, six runs of `make bench ARGS=--snapshots` on 4 GiB gave these, in MB/s. Every second run had [a patch](layers.md#reading-through-200-layers) that does not bear on them.

| | | | | | | |
|---|---|---|---|---|---|---|
| `backup create` | 1,588 | 2,251 | 2,213 | 2,335 | 2,305 | 2,512 |
| `backup restore` | 294 | 413 | 890 | 943 | 988 | 1,024 |
| `volume clone` | 1,384 | 1,409 | 1,334 | 1,323 | 1,270 | 1,510 |

Restore and clone write through the same code. The restore comes first and makes the stores grow, while the clone reuses that space. In the first two runs the virtual machine was new, and its host probably had to supply the memory too.

## Libraries

`object_store` brings `reqwest`, and uses the `rustls` and `aws-lc-rs` that were already here. `Cargo.lock` holds `idna_adapter` at 1.0.0, which leaves out ICU; a bucket's host name is ASCII.
Without keys the library asks the instance metadata address by itself, and a forgotten variable then looks like a network fault. So that is refused unless it is asked for.
A directory is written with `with_fsync`, which is off by default.

The tests' server is `s3s-fs`. It checks signatures, honours conditional writes, and builds in 31 s with cargo alone. `versitygw` would need a Go toolchain, and `moto` is a mock.
Nothing has been run against AWS itself.
