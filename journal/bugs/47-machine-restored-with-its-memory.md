# 47. A virtual machine that is restored with its memory votes from an old disk

**This bug is open.** It was stated as a limit of C9, which has no such exception.

## How it showed
A node's disk and memory are set back to a snapshot. If the only other holder of a later write is down, the node and the third replica form a
majority and serve the older data.

## Cause
A node knows that its disk is current from a record in memory (the witness), and a snapshot restores both. The third replica was down meanwhile,
so nothing that is running has seen anything newer.

## Fix
There is none. Nothing inside the machine tells this from a pause or a crash, after which C9 requires a vote at once. A generation counter from the
hypervisor would tell, but Linux gives programs no dependable way to read it. Restore only the disk of a node and boot from that; the node then catches up before it votes.

## Test
`known_issue_a_machine_that_is_restored_with_its_memory_votes` in `node/tests/scenarios/old_copies.rs` is expected to fail.
