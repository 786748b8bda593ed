# 1307. In the simulator, a chunk can stall beside one untrusted replica and a node that fails in part

## How it showed
The simulator, seeds 2667892000107 and 2667892000165 of 500 new ones, on 7134f085, once a wait of over 10 s was a failure. They had different causes. Neither loses anything.

## Cause
In seed 2667892000165 a full voter had been vouched for, and needed a resync before it could join. The third voter then failed.
The leader cuts such a resync short if a seal or an entry waits for it. Only reads waited here, since an untrusted voter confirms none, and so they waited for ever.

In seed 2667892000107 one node had no file descriptors, so a node that restarted could not call it, and stayed untrusted. The chunk served on the first one's old connections.
The simulator then stopped the manager, and a write needed a new connection. That is the wait which C9 and C12 describe: nobody can vouch without a manager.
The simulated operator follows only `status`, and had none to follow.

## Fix
A read that no other voter can confirm now has the resync cut short too (`has_read_that_awaits` in `consensus/src/group/log_only.rs`). What a follower may give up is decided as before.

The simulated operator starts a manager if there is none, and every stalled chunk has an untrusted voter beside a missing one. It still trusts only what `status` then names.

## What remains
Seeds 2621076000021, 3616774000062, 2737310000018, 2300000200110, 2300000200138 and 2300000200163 stalled on earlier commits, and were not traced.
Seed 3858461000150 stalled both before and after the fix of 1306. All three voters were untrusted, so the election needed each, and one's disk had stored nothing 10 s after its limit of bandwidth was lifted.
From reading, the simulated disk keeps the times that it gave to the operations in its queue, so that fault outlasts its cure. That is not changed.

## Tests
`a_read_has_the_copy_to_a_vouched_voter_cut_short` in `model/tests/scenarios/restores.rs`, and `the_seeds_that_once_stalled_beside_a_broken_node_pass` in `sim/tests/seeds.rs`.
