# 590. A disk that returns after two were gone can wait for an operator

**This bug is open.**

## How it showed
The audit's part `recipes` hung at 93ab817e, in [Two disks are gone](../../docs/operate.md#two-disks-are-gone). Nodes 2 and 3 were killed and started on empty disks.
Node 2 was stopped 160 ms later, and started on its old disk. The volume had stayed attached, so its owner should have vouched for that disk.

One of the four stalled chunks then served. The other three still waited after seven minutes, and `status` asked for `parvol node trust --without 3`.
That ended the stall. The replicas were then equal, and the recipe's marked block was intact.

An independent test of the operator's commands reproduced it 4 times of 4. The empty disk must start within about 3.5 s of the loss.

## Cause
It is verified that exactly the chunks that list node 2 as leaving wait. The rest is from reading the code.
The dead leader's last report still counts as serving, so the manager replaces node 2's replica (`cluster/repair.rs`), and the old disk leaves the chunk's target.
`choose_helpful` in `vouch.rs` wants two replicas of the target, finds one, and makes no vouch. The same happens if the second disk fails during the first one's rebuild.

## Fix
None yet. The manager could replace a replica only on a leader's report that came after the new disk's first heartbeat. A failure during the rebuild would still need `node trust`.

## Tests
`testing/cases/operator/old-disk-not-vouched.py` is expected to fail. The recipe in `make test` can meet this bug too.
