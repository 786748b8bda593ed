# Repairs of the excuses of 0.3, and of the long checks

[The final check of 0.3](../final-check-of-0.3.md#changed-tests) named the first five. All had stood until now.

| Test | Change | Verdict |
|---|---|---|
| The simulator's history | `Blocked` is accepted only for a trim across a border that overlaps an earlier open change, and for a change that such a trim overlaps | Stricter. `tests/history.rs` shows each refusal |
| The simulator's drain | It is repeated only after `Indispensable`, and only until the manager has heard every running node | Stricter |
| Four tests that unmount a killed mount | They repeat `umount` only while it says "busy" | Stricter |
| `so_is_one_on_an_empty_disk_that_starts_while_no_manager_runs` | A new test beside it has an original that has not joined | Stricter. It found [2540](../bugs/2540-duplicate-beside-a-node-that-has-not-joined.md) and led to [2541](../bugs/2541-duplicate-reads-only-the-first-message.md) |
| `clone`, `incomplete` and `any-order-merge` with roll calls | No time passed in a search, so no roll call gave up on a dead replica. One may now do so once | Stricter. They reach their states, in 40,658, 805,680 and 347,729 states where they had 307, 153,623 and 1,821 |
| `make prove` | A walk that stalls is also healed with room and a trust, and the result is printed. It still fails | As strict |
| The audit's `power` | If `status` asks for `--accept-loss`, it must name a dropped write, and the takeover must wait after a plain trust. Then that command must end the wait, with no write lost. A new cut with nothing in flight must need only plain trust | As strict. It had demanded what operate.md rules out |
| The audit's `script` | It adds `--accept-loss` if `status` asks for that and names a dropped write | Looser in that one step, for the same reason. No lost write is excused |
| The audit's `desk` | A client without a credential must exit with 75 and say that no manager could answer. It had to exit with 1 or 2 | As strict. api.md gives that status |
| The simulator's resumed gateways | One may stop because a chunk refuses its decision, if it had a write across that border in flight. That now holds for a trim too, since trims are decided in the same way. Fixed seed 240 met it | Wider by that request. What the gateway answers is judged as before |

The other searches with roll calls still end no election while a replica is silent, and `vouching` still need not reach a reset there. With the same budget it had not ended after 2.5 minutes of CPU, and was stopped.
