# 701. `node trust --without` wrote off an old disk that had served

## How it showed
An independent test of the steps that give up a copy found it. A's disk is replaced, and B fails just as a chunk's rebuild ends. A runs on its old disk, and acknowledges writes with B.
Later B is down and A is on its new disk. For another volume, `status` advises `node trust --without B` if no disk was restored. None was.
The first chunk then elected from C and the new disk, and the writes were lost in 2 or 3 of 16 chunks.

## Cause
One request carried two statements: that the disk is no old copy, and that its predecessor has not served. `--without` asked the operator only for the first.

## Fix
The waiver is a request of its own: `parvol node trust ID --new-disk`, or `POST /v1/nodes/ID/trust-new-disk`. No other trust gives it, also from a command of 0.2.0.
It covers just the chunks for which `status` states its condition. Before, it was also stored for a chunk with no majority to use it.

## Cost
A script that ran `node trust ID` for this needs the flag. The manager does not check the operator's statement.

## Test
`status_says_what_a_chunk_needs_when_a_node_is_lost_during_a_rebuild_on_the_same_node` in `manager/tests/repair/replaced_disks.rs`.
