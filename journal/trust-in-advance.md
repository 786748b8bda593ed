# Trust in advance

## The problem
An independent test played 23 ordinary pairs of faults. Six needed `node trust` in every layout of the managers, and up to ten with managers on the storage servers. Plain Raft would have served in all.
No disk can prove that it is current, so only the operator's word helps. `never_restored = true` already said it, and waived only the witnesses.

## The options
Only the last was built.

| Option | Why not |
|---|---|
| A replica stays trusted through a restart, as in plain Raft | It needs no manager. But it relies on the word even with all three up, a disk that was written off would vote again, and a replica that a vouch has left untrusted would still wait |
| A node trusts itself after some seconds | The same for a disk that was written off, and nothing would keep two trusts from starting one period |
| **The manager runs `node trust` for a chunk that waits** | No change to the protocol, and every refusal of the command holds. If the word is wrong, the absent replica still keeps the lost writes |

It waits 3 s for an owner's vouch, which checks the writes where a trust checks nothing, and gives no trust after one that has failed ([2387](bugs/2387-trust-overrules-an-owner.md)). A new manager does not, since no owner can vouch under it ([982](bugs/982-no-vouch-after-a-pause-or-a-new-manager.md)).
With all three reporting it waits 4 s for their election. A disk at a new address is left out, since the word says nothing of clones.

The fault lab used `never_restored` to imitate bare metal, and restores disks. So does an operator whose machines cannot be resumed but who keeps images of disks. `auto_trust = false` is for both.

## What it gained
`make faults-availability`, one run of each, with a debug build on a machine at a load of about 100 on 32 cores. Seconds run from the start of the programs until each of 200 chunks has taken a write. The wait for a vouch was then 2 s.

| Faults | One manager, apart | Three on etcd, apart | Managers and etcd on the servers |
|---|---|---|---|
| `one_server_dies` | 0.4 s | 0.5 s | 0.4 s |
| `power_cut_all_return` | 5.1 s | 5.1 s | 5.3 s |
| `power_cut_one_missing` | 7.2 s | 7.5 s | 8.5 s |
| `power_cut_of_servers_one_missing` | 1.7 s | 1.6 s | 6.8 s |
| `clean_shutdown_one_missing` | 3.7 s | 4.6 s | 7.3 s |
| `two_reboot` | 1.5 s | 1.5 s | 1.7 s |
| `two_die_one_returns` | 1.6 s | 2.2 s | 6.8 s |
| `down_and_node_restarts` | 1.4 s | 1.4 s | 1.4 s |
| `down_and_reboot` | 1.7 s | 1.6 s | 4.6 s |
| `down_and_pause` | 2.0 s | 1.2 s | 4.7 s |
| `down_and_cut` | 2.3 s | 1.6 s | 5.9 s |
| `down_and_switch_reboots` | 1.6 s | 3.8 s | 6.9 s |
| `down_and_manager_changes` | 0.1 s | 0.1 s | 0.1 s |
| `down_manager_changes_then_restart` | 1.9 s | 1.4 s | 1.4 s |
| `down_and_restart_manager_changes_meanwhile` | 3.0 s | 3.1 s | 3.1 s |
| `down_and_host_dies` | 2.5 s | 2.5 s | 2.4 s |
| `down_and_restart_while_detached` | 4.2 s | 4.1 s | 5.3 s |
| `host_dies_with_node_takeover` | 4.7 s | 4.6 s | 4.0 s |
| `host_reboots_with_node` | 4.2 s | 4.2 s | 4.2 s |
| `down_and_host_reboots_with_node` | 5.2 s | 5.2 s | 7.2 s |
| `down_and_host_pauses_with_node` | 3.0 s | 3.2 s | 7.6 s |
| `reboots_in_turn_too_fast` | 3.5 s | 3.0 s | 2.8 s |
| `down_and_host_cut_then_restart` | 1.0 s | 0.8 s | 1.3 s |

Further runs of `power_cut_one_missing` with managers on the servers took up to 13.9 s, and now take about 7.5 s ([2388](bugs/2388-resume-beside-a-dead-manager.md)).
Before, `power_cut_all_return` took 10.2 s with one manager apart, all of it the wait of `--resume` at a new manager. That now ends when the nodes have not heard the owner for 4 s.
With managers on the servers, about 3 s go to etcd's start and the manager's, and 2 s to its warm-up.

Not measured: a large cluster, where each trusted node takes its own transactions.

## Torn writes
A store that finds a sound header and a bad payload beyond its journal drops the entry and marks the chunk. No plain trust covers that replica.

| The chunk's load | Cuts that need `--accept-loss` with one node away |
|---|---|
| One write of 4 KiB each 10 ms | 1 of 200 |
| One each millisecond | 9 of 200 |
| One always in flight | 25 of 200 |
| 32 writes of 16 KiB always in flight | 58 of 200 |

These are `node/tests/scenarios/torn_writes.rs` with `POWER_CUTS=200`, in the waived mode. No acknowledged write was lost in any. The simulated disk keeps any subset of the unsynced sectors, and real ones were not tested.

What the stored marks can tell:

| Found | Verdict |
|---|---|
| The header is torn too, or missing | Torn, and no mark. This was so before |
| The journal has the entry | Damage. The entry is kept as damaged, and repaired |
| Other writes are torn too | Nothing: one may have been acknowledged and then damaged |
| The other survivor lacks the entry, or has it torn | Nothing: this replica and the absent one may have acknowledged it |
| The other survivor holds every dropped entry | Nothing was lost, but this replica must have them again before it counts. **Not built**: the store would keep their ids, and followers would fetch from each other |

Keeping a torn entry as damaged would give the last row for nothing, but two torn copies would then stop the chunk for good, even with all three up.
