# 58. Appends that overflowed into the queue of large writes were admitted without bound

## How it showed
Beside a flood of urgent writes of 256 KiB, a node held 230 MiB for its disk, and another volume's write of 1 MiB waited until the
flood ended, 36 s later. It came with the fix of bug 26.

## Cause
Each queue may hold a little whatever the total. While the intake is used up, an append joins the queue of large writes instead of its
own. The node looked at its own, which stayed empty, and so took every one.

## Fix
The node asks the store which queue the append would join now.

## Test
`writes_that_are_marked_as_urgent_leave_another_volume_a_share_of_the_disk` in `node/tests/scenarios/hostile/floods.rs`. Without the fix
the write of 1 MiB was not answered in 3 s.
