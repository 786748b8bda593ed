# 39. A node that shuts down after the managers cannot vote after a reboot

## How it showed
Three machines that each ran etcd, a manager and a node were powered off in turn, and the first did not boot again. Every chunk stalled until
`parvol node trust 3`. C9 then said that a machine that was shut down cleanly votes at once.

## Cause
A node proved a clean shutdown with a token that it left with the managers. The last machine could not leave one, because etcd had no majority.

## Fix
The promise was wrong: that token is the cause of [bug 45](45-restored-mark.md). It is gone, and the wait is now the rule after any shutdown, in any order.
`status` names it, and [one command](../naming-the-wait.md) ends it.

## Test
`after_a_power_cut_or_a_shutdown_a_missing_machine_is_awaited_until_one_command_is_run` in `parvol/tests/healing.rs`.

## What did not work
These were rejected on paper. A token on the machine's own disks returns with any old image of them, so it would trade this stall for lost writes.
The peers cannot keep it, since they have stopped already.
