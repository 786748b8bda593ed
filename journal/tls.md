# TLS: a wrapper below the seam, grants that nodes check alone, and small batches

## Who may do what

A certificate can say that a client may use a volume. It cannot say which epoch is its own, and one
invented epoch shuts the true owner out.

- **Nodes ask a manager**, or learn each epoch in their orders. Then a node that was down during a takeover
  cannot serve the owner while the managers are down, which breaks C12. Rejected on paper.
- **A key that managers and nodes share.** Any node could then mint epochs for any volume. Rejected on paper.
- **A grant signed with the manager's own key**, over the volume, the epoch and the holder's certificate. Nodes
  need only the authority's certificate. Chosen. It expires with its signer, so gateways renew it.

Grants are checked below the seam, which passes up only a `Standing`. So the client library, the
frames and the simulator know nothing of them.

## What it costs

This kernel has no kernel TLS. The measure is the processor time of one hop, both ends and the kernel
included, with random data over loopback (`cost_of_one_hop` in `crates/base/tls/tests`). These are medians and
ranges of five runs. **The machine was very busy**, with a load of about 85 on 32 cores.

| Design | 4 KiB, one at a time, µs | 16 KiB, 16 at a time, µs |
|---|---|---|
| In the clear | 4.7 (4.4-6.4) | 4.6 (3.8-5.2) |
| rustls, encrypting 256 KiB at a time | 6.6 (6.1-9.7) | 24.4 (22.7-27.4) |
| rustls, 64 KiB at a time | 9.2 (6.2-10.0) | 12.3 (9.7-12.8) |
| rustls's handshake, and records of our own | 5.9 (5.3-6.3) | 8.7 (8.0-9.0) |

The two rustls rows run the same code for 4 KiB, so their difference there is the noise.

I had guessed that the cipher would be the cost. In a profile of a leader under page writes, with the first
design, AES-GCM took 8.6% and `memmove` 12.7%. The size of a batch mattered more than either. The
likely cause is fresh pages from the allocator for each large buffer; that was not confirmed.

**Small batches were chosen.** Records of our own save three copies and 3.6 µs more for each page, but they mean
owning nonces, padding, alerts and key updates, which the experiment did not even have. Both losers are in 629e38d.

End to end on the same busy machine, runs of one design differed by a factor of two or more, so they say
nothing about the aim of 15%. `make bench ARGS="--tls commit pages"` measured it on a quiet one: 20% on commit's median
and 30% on pages, so the aim is missed. That was at 5d58a1f, in three rounds of a second: an append's median wait rose from 432 to 518 µs, and pages fell from 15,632 to 11,017 a second.
For each hop, with both ends together, TLS then added about 2 µs of processor time to a 4 KiB append and about 7 µs to a 16 KiB page.

## What the tests found

- After a record failed to decrypt, closing the connection wrote to the failed session and panicked. Anyone on the
  path could have killed a node with one bit.
- Pushing back on a client's inbox did not bound what it was owed: a few kilobytes of reads queued 256 MiB
  of replies at once. A read is now refused if its connection is behind when the data is ready.

Reading the code found that a full node or gateway turned newcomers away, so that 64 silent connections could
lock out every new NBD client. Now the oldest stranger goes.

## TLS 1.2 for NBD clients
At first every listener accepted only TLS 1.3, but the NBD specification requires servers to support 1.2. A gateway's NBD port now has
its own server settings, with three suites for 1.2, all ECDHE with an AEAD cipher. Nodes and managers still accept only 1.3. The test
limits qemu to each version in turn.
