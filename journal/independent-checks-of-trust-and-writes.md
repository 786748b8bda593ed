# Independent checks of trust and writes

Real processes of c13f14da, each machine in a network namespace of its own, with stores in memory. The checks stopped at the first losses.

## Found

**Trust in advance overrides an owner that knows a disk to be old (C9).** It takes a disk that is restored in spite of `never_restored = true`.
Node C is down. B's disk is copied, and A and B then acknowledge 40 writes and stop. B starts on the copy, and C starts. Only the owner knows of the writes, and its vouch elects nobody.
The manager trusts B and C all the same. When A returns, the owner's reads go on waiting, and `status` names no lost writes.
If the gateway is then killed, the next owner reads old data in all 40 pages, and `status` shows no problem. If it is stopped in order, the next owner waits for `--accept-loss`.
The writes were lost in 3 of 3 runs. With `auto_trust = false`, A brought them all back in 2 of 2.

**`mount --format` erases a volume that was used raw after a killed format (C17).** The mark in the first 4 KiB outlasts other writers.
8 MiB that were written through NBD behind it were discarded in 2 of 2 runs, one in each mode. Without the killed format, the mount refuses.

## Held

| Check | Runs |
|---|---|
| With the owner dead, a manager that knows a disk to be old does not trust it, also after its own restart. Nor does an empty disk count | 1 each |
| After a killed format of an encrypted volume, the next mount works, a synced file outlasts another kill and `--format`, and the file system checks clean. ext4 and XFS, in the safe mode | 10, of which 5 formatted again |

## Changed tests, from af0d4744 to 39dd2156
The benchmark, the golden files and the later changes to the model's world were not read. The rest are as strict as before, except for these:

- The fault lab's waived mode sets `auto_trust = false`, so its random faults never meet trust in advance.
- Fixed seed 266 is now an expected stall, and 281 no longer is.
- The test of read errors at a start now asks for a refusal of an unreadable payload only while bad sectors are not skipped. That is the fix of bug 2360, which has its own test.
- The test of a second signal also accepts "still stopping" in place of "is busy".
- A guest's boot and the whole test of the package have five times the time for each step.

## Not run
Power cuts that lose caches or tear writes, bad sectors, hosts' credentials, and loads under faults. Nothing after c13f14da was run, which leaves out pledges and the new order of a mount's queue.
Damage that leaves no mark (bug 1462) should reach the first loss with no restored disk, and was not tried.
