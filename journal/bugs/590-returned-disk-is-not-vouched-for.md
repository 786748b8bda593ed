# 590. A disk that returns after two were gone can wait for an operator

**This bug is open.**

## How it showed
The audit's part `recipes` hung at 93ab817e, in [Two disks are gone](../../docs/operate.md#two-disks-are-gone). Nodes 2 and 3 were killed and started on empty disks.
Node 2 was stopped 160 ms later, and started on its old disk. The volume had stayed attached, so its owner should have vouched for that disk.

One of the four stalled chunks then served. The other three still waited after seven minutes, and `status` asked for `parvol node trust --without 3`.
That ended the stall. The replicas were then equal, and the recipe's marked block was intact.

## Cause
Not known. These set the three chunks apart:

- The manager listed two voters on node 2, and node 2 as leaving. So it had begun to replace that replica.
- Their floor was 16,384. The step before had trusted node 3 without node 2, four seconds earlier.

operate.md allows that a chunk which was caught between the two disks asks for trust while the *new* disk runs. Here the old one ran.

## Fix
Not fixed.

## Test
None is expected to fail, because it has not been reproduced. The same script passed at 73bd13a and 49daef78, and those two steps alone passed 12 times of 12 at 93ab817e.
`make test` runs that script too, so it can meet this bug.
