# 1241. After a recovery, `node trust` revived a disk that had been written off

## How it showed
An independent test of the fix of [bug 1073](1073-recovery-drops-a-waiver.md) found it. After `node trust A --new-disk`, C and A's new disk acknowledge 16 MiB. C goes down, and the metadata is recovered.
A runs on its old disk, and the operator trusts A and B. All 16 MiB read as old data.

## Cause
A node gives the operator's word to every replica that the same node spec neither removes nor shows to be waived. A recovered record is unverified, so the spec said nothing of that chunk.
The same went for a member that had been retired since. The test of bug 1073 missed both, because it verified every record.

## Fix
A word never goes out beside a write-off that the spec leaves out (`word_for` in `cluster/succession.rs`). It waits for the node's report, and each spec repeats the node's waivers.
`node trust` is refused for a disk that has a waived or retired replica of an unverified chunk, and names the chunk.

Sending the unverified assignment was rejected, since it may be old and would steer the group. A list of replicas in the node spec would have needed a new message.

## Cost
That disk's other replicas cannot be trusted until the named chunk has a leader or its volume is deleted. [Bug 1544](1544-write-off-blocks-other-trusts.md) ended that at level 2.

## Test
`a_disk_that_was_written_off_takes_no_trust_after_a_recovery` in `manager/tests/repair/recoveries.rs`.
