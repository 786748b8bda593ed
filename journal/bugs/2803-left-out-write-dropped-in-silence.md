# 2803. A replica that returned with a write which a trust had left out dropped it in silence

## How it showed
An independent test of the store showed [bug 1462](1462-damage-that-passes-for-torn.md) with `never_restored`: one damaged block, no mark, and a trust in advance lost an acknowledged write.
The other holder then returned with the only copy, dropped it, and nothing was logged or shown.

## Cause
A replica [keeps lost writes](706-lost-writes-erased-in-silence.md) only if it has applied them. This one had only stored it, as it would any write that was in flight at the crash.

## Fix
When a replica takes the offer of a term history, it names each stored write that this drops and after which the next period is an operator's. If the terms are forgotten, the history's trusts tell.
The node logs the ranges. From level 4 its report has a mark, from which the manager makes an event on the dashboard and a warning in `status`. The mark is in memory, so the warning ends when that node restarts.

**The bytes are not kept.** The replica cannot tell the write from one that was never answered, and those are common. `torn_writes.rs` cuts the power under load, trusts two nodes rightly, and brings the third back:

| Writes | Of 300 cuts, the third node drops writes after |
|---|---|
| 4 KiB, each 10 ms | 0 |
| 4 KiB, each 1 ms | 8 |
| 4 KiB, one after another | 14 |
| 16 KiB, 32 in flight | 44 |

| Design | Why it lost |
|---|---|
| Keep the replica, as for applied writes | Each of those chunks would stay on two copies until an operator acts, and another restart would stall it ([1545](1545-restart-beside-lost-writes.md)). That is a common risk in exchange for a rare one |
| Join, and keep the entries aside | Not tried. It needs a stored list and room on a full disk, and no command could read them. Nor can they be applied after later writes |

## Cost
After a power cut under load with a late node, `status` often warns although nothing was lost. Health is not affected.

## Tests
`a_replica_that_returns_with_a_write_which_it_had_only_stored_names_that`, and `a_replica_that_has_dropped_writes_which_a_trust_left_out_is_named` for the manager.
