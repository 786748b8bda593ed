# 420. A move was undone on the last report of a dead leader

## How it showed
In the manager's random test, once drains handed their leaderships over. At seed 87 the manager asked a group to take back a member that it had removed.
A wider search found seed 1472, which also fails without that change: the manager destroyed a new replica that had become a voter. The chunk was left with one live voter until the dead leader's node returned. No data was lost.

## Cause
A node counts as up for some seconds after its last report. In that time its groups elect other leaders and may finish their moves. If no successor reports, here because a disk was swapped just then,
the manager takes the dead leader's list of voters for the present one.

## Fix
To make room for a repair, the manager reinstates or retires a member only while the nodes of the leader's in-sync followers all report that they reach the leader's.
Reports can still cross, so this narrows the window to one heartbeat. The older guards stay: a group refuses a member that it has removed, and a member is retired only if two others were in sync.
[520](520-learner-destroyed-before-its-group-dropped-it.md) closes the window for retiring. Reinstating on an old report destroys nothing, and costs one more move.

## Test
`any_run_of_faults_ends_whole` in `manager/tests/repair/lost_nodes.rs`, which now runs 1,500 seeds instead of 300.
