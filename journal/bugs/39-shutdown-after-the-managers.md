# 39. A node that shuts down after the managers cannot vote after a reboot

**This bug is open.**

## How it showed
Three machines that each ran etcd, a manager and a node were powered off in turn, and the first did not boot again. Every chunk stalled until
`parvol node trust 3`. C9 says that a machine that was shut down cleanly votes at once.

## Cause
A node proves a clean shutdown with a token that it leaves with the managers. The last machine cannot leave one, because etcd has no majority.

## Fix
There is none in the code. [operate.md](../../docs/operate.md#shut-everything-down) now gives the order that avoids it: every node first. `make test` runs that recipe.

## Test
`known_issue_a_node_that_shuts_down_after_the_managers_cannot_vote` in `parvol/tests/disks/copies.rs` is expected to fail.

## What did not work
These were rejected on paper. A token on the machine's own disks returns with any old image of them, so it would trade this stall for lost writes.
The peers cannot keep it, since they have stopped already.
