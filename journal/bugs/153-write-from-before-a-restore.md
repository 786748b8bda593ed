# 153. A write from before a gateway's restore landed on a later one

## How it showed
Once in 2,500 seeds whose restores could take no time. A gateway sent some writes and was set back with its memory. It then got an overlapping trim acknowledged, and one of the
forgotten writes arrived after that. The next owner read the forgotten write.

In one later seed a forgotten write was undecided for seconds, and the restored gateway read it as absent before it landed.

## Cause
The two lives of the gateway share an epoch, and neither names the other's commands as predecessors. The restored one noticed only when a number that it used was already taken.
Nothing in a command said that its sender was still alive.

## Fix
A leader counts the reads and changes that it takes. Each answer carries that *tick*, and each copy of a command the latest that its gateway has heard. A new command is refused
if its range has been touched since, other than by a predecessor that it names by fingerprint (`node/src/replica/recent.rs`). The first life ended before the second began,
so all its ticks are older than anything that the second did. A live gateway sends the command again at once. A read also waits for any unapplied entry that it overlaps.

A live gateway overlaps only what it names or has had answered, so its ordinary write is not refused. It is compared with the ranges that were in flight beside it.
A command is sent twice if it meets a new term, if a late copy of a read overtakes it, or if more than 4,096 requests do. The cost was not timed.

| Rejected, on paper | Why |
|---|---|
| Refuse what overlaps an admitted command that is neither in `acked` nor named | The first life's `acked` can be far behind, so the ranges of applied commands would have to be saved for the next leader. It does nothing for reads. |
| A hash chained over all earlier commands | A fork behind a hole shows only when the hole is filled, so writes would have to be admitted in order. It does nothing for reads. |
| TCP as the counter | The second life can use a connection that the first never touched. |
| Refuse whatever is older than the kept ranges, and no more | A large write on a slow link would starve beside fast reads. So the ranges of the oldest refused commands stay watched. |

## What it left
A forgotten write could still follow a later one that had the bytes of its predecessor. That was [281](281-repeated-write-after-a-restore.md).

## Test
The last six tests of `sim/tests/rollbacks.rs`. Each gives a wrong answer with the planted fault `AdmitOutdated` or `ReadPastUndecided`. `node/src/replica/recent/tests.rs` has
every pair of operations, lower and higher numbers, and the bounds. Seeds again restore a gateway with its requests in flight.
