# What PostgreSQL and MariaDB send to a volume

## The problem

`steady` appends 4 KiB at a time beside pages of 16 KiB, so the size of a write tells which kind it is. A volume that
relies on that wins the benchmark and may do nothing for a database. These recordings show what two databases really send,
and `make bench ARGS="postgresql mariadb"` replays them.

## How they were recorded

```
make trace-databases ARGS="--clients 16 --dir /dev/shm"
cp target/*.writes testing/bench/traces
```

Each database runs on new ext4, on the `fuse` driver, on a volume. nbdkit stands between nbdfuse and the gateway, and logs
every request and reply. The recording takes 10 s, after 20 s of the same load. A request belongs to the **log** if it begins in
an extent of PostgreSQL's WAL segments or of MariaDB's `ib_logfile0`; filefrag finds those five times a second. It belongs to
the **journal** if it begins in ext4's journal, and everything else is **data**.

The tables hold about 256 MiB, and the database's cache 64 MiB. PostgreSQL 15 ran pgbench's TPC-B with 16 clients and
`max_wal_size=128MB`, so that it was checkpointing all the time. MariaDB 10.11 ran sysbench's `oltp_read_write` with 16 threads.

## What they show

| | PostgreSQL | MariaDB |
|---|---|---|
| Transactions a second | 1,356 | 811 |
| **Log writes** a second | 371 | 293 |
| Their size: least, median, p99, most | 8, 48, 128, 184 KiB | 0.5, 8, 74, 220 KiB |
| Those of 8 KiB or less | 1.3% | 50% |
| Their alignment | 8 KiB in the file | 512 bytes; 99% cover part of a 4 KiB block |
| Those that begin inside the last one | 99.6%, 8 KiB before its end | 99.5%, 512 bytes before its end |
| Those that begin exactly at its end | 5 of 3,708 | 5 of 2,926 |
| Those that begin elsewhere | 11, each in the next 16 MiB segment | 4 checkpoint records, and 4 returns from them |
| Most in flight | 1 | 1 |
| From a reply to the next log write: least, median | 0.8, 1.4 ms | 0.8, 2.1 ms |
| Other writes between two log writes: median, p99, most | 0, 96, 191 | 0, 132, 275 |
| **Data writes** a second, and in the busiest 100 ms | 1,766; 8,430 | 1,895; 4,110 |
| Their size | 91% are 8 KiB, 7% are 16 KiB, the largest 536 KiB | 97% are 16 KiB, 2.7% are 512 KiB |
| In flight: median, most | 3, 10 | 3, 10 |
| Those issued with no other data or journal write in flight | 15% | 13% |
| Those that begin at the end of one of the last 64 writes | 0.2% | 4.4% |
| **Journal writes** in all, of 4 to 40 KiB, each at the end of the last | 110 | 26 |
| Reads a second | 0.4: the kernel's cache holds the tables | 4,081, of 16 KiB |

- **Size does not tell the log from the pages.** "8 KiB or less" selects 1% of PostgreSQL's log writes and 91% of its
  page writes, and misses half of MariaDB's log writes. Group commit makes log writes large, and so do PostgreSQL's full-page images.
- **A log rewrites its end.** Both databases write their last, partly filled block again, so a log write almost never begins
  where the last one ended. With few commits in a block it may begin where the last one *began* (47 and 10 times).
  No data write overlapped only the last 8 KiB or less of one of the 64 writes before it.
- **A log has one write in flight, and a flush follows each.** A volume answers flushes at once, and they name no offset. In a
  second recording PostgreSQL's log did reach two writes in flight.
- **Being alone in flight is not enough,** since one data write in seven is too.
- **Being sequential is not enough either.** MariaDB's doublewrite buffer, 2 MiB that it overwrites again and again,
  takes sequential writes of 512 KiB, which are half of its data bytes. Page writes wait for those; commits do not.
- **Page writes come in bursts.** A record of the most recent writes must keep the log's last write through a few hundred others.
- **The journal looks like a second log.** Its writes are rare and small, and continue each other exactly. The recordings do not say who waits for them.

## What they do not show

- The `fuse` driver carries ten requests at a time. That caps the depth; the `nbd` driver would allow more.
- The machine was busy with other work, and the nodes' files were in memory. With nbdfuse and nbdkit in the path, one log write follows another after
  about 2 ms. On a faster path log writes would be more frequent and smaller. The second recording, on a busier machine, had 204 and 253
  log writes a second, with the same median sizes and the same rewriting.
- The rates are a sixth of `steady`'s, and the cache is small on purpose. These are two shapes, not the limits of either database.

## The replay

`testing/bench/traces` keeps each write's time, place, size and depth. Its **depth** is how many writes of its stream were in flight
once it had been issued. The log is one stream, and the data and the journal are the other. Each has its own connection, as in `steady`.
A write is issued at its recorded time, or when fewer writes than its depth are in flight, whichever is later. The share
delivered is that of the writes due in a run which were issued in it. A run longer than 10 s repeats the trace.

| Option | |
|---|---|
| Keep the time from each reply to the next log write | The load would fall on a slower target, which would then have an easier job |
| fio's `--read_iolog` | It has one depth for a whole job, and its headers cannot check a write of part of a block |
| **Keep the times of issue, in a replay of our own** | Chosen. A checksum is kept for each sector, and the volume is read back as after any run |

Flushes are left out, because every write is synced on every target. Reads are left out, because the floor serves none, so MariaDB's
replay is lighter than MariaDB. On the local file each write in flight is a thread in `pwrite`, and MariaDB's trace needs a disk with logical sectors of
512 bytes. The floor used to take any write under 16 KiB for a log append. It is now told where the log lies, so it shows what
perfect recognition is worth.
