# 2562. A new manager has forgotten how far the disks had got

**This bug is open.** It loses writes, and says nothing.

## How it showed
An independent check stopped node 3, and wrote to nodes 1 and 2. Three seconds later it killed them and the owner, and restored both disks to before those writes.
Node 1 started, and the manager was killed 3 s after that. Then the other nodes and the manager started. `attach --force` read the old data and `status` said ok, in 3 runs of 3.
If the nodes ran on for 14 s after the writes, it was refused.

## Cause
This is inferred from the code and that control. A manager stores the positions of running nodes every 10 s, and at once only when it finds a node silent. Here it was killed first, and nobody else knew of node 2's position.
Both holders and the owner have then forgotten, which C8 excuses. But a manager had heard, so more can be done. [Bug 2463](2463-readers-wait-after-healing.md) has the same cause.

## Options, of which none was built
- Store every second. Each decision makes every node write, so positions would first have to be kept out of the revisions that nodes store.
- Store all positions when one node is found to be an older copy, or has restarted. That would have covered this run, but not a manager that dies with the nodes.

No option covers writes that no manager has heard of.

## Test
`known_issue_a_new_manager_has_forgotten_the_last_seconds` in `manager/tests/repair/disk_positions.rs`.
