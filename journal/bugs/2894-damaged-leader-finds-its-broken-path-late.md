# 2894. A new leader with damage was late to find that its large packets were lost

## How it showed
Fixed seed 375 of the simulator, at 1db733bf: `C7: waited in vain for answers with one node broken`. The chunk served again after 10.4 s, and the bound is 10 s. No answer was wrong.

## Cause
All three replicas are untrusted, so a leader needs both followers. Node 2 needs a resync of 9 MB, at 2 MiB/s. Node 1 has damage, and begins to lose large packets.

| After the fault | |
|---|---|
| 0.2 s | Node 1 is elected. Its resync reads no piece until its own blocks are repaired, and the answers to its requests for them are lost. |
| 5.1 s | The resync fails, which starts the first path check. Nothing else had, since the watchdog checks only followers that owe the answer to an entry. |
| 5.8 s | Node 1 gives way, after six requests of a second each. Node 3 is elected. |
| 10.4 s | Its resync of node 2 ends. |

These rules are older than the changes of timing that led the seed to them.

## Fix
A leader that does not serve yet checks the paths to its peers when a request for a repair goes unanswered. It gives way without further attempts if all of them are down (`node/src/replica/block_repair.rs`).
In the seed that is after 3.9 s, and the chunk serves after 8.4 s. The time for the copy remains, and grows with what the follower has missed.

The path checks alone were tried first. They failed after 2.9 s, but the untrusted followers elected nobody until the leader gave way.

## Test
`an_untrusted_leader_that_can_get_no_repair_gives_way_before_its_attempts_run_out` in `node/tests/scenarios/giving_way.rs`, and the seed. In the scenario it gives way after 3.1 s, and after 4.1 s without the fix.
