# Independent checks of pledges, a mount's order and nearly full nodes

Someone who wrote none of it read [pledges](pledges.md), [the order in a mount's gateway](appends-pass-pages.md) and the fix of bug 2361, and then checked recorded loads on real processes.
**No loss, wrong answer or panic was found.** The program was the development build of 764d404b, in the safe mode, with a boot id for each machine and stores in memory.

## What was run
Nodes were killed, paused, cut off one way or both, emptied, drained and given old disks. Connections were reset and packets lost. Leaders died after their followers' echoes had been dropped.

| Load | Runs | Requests | Faults | Also |
|---|---|---|---|---|
| NBD: overlapping logs, pages, trims and reads, each read held against a model | 6 | 328,000 | 111 | 67 takeovers, 78 snapshots compared; a reader in four runs; a gateway beside a node in one |
| The same on full nodes of 200 and 640 MiB, after 2 or 5 MiB were freed | 4 | 188,000 | 75 | 43 takeovers, 11 snapshots compared; all other data read back |
| A mount: 24 threads overlap direct appends, pages and reads in one file, beside files that are trimmed | 4 | 268,000 | 49 | 130 gateways killed and 45 reloads; 145 successors repeated requests |
| The audit's `power`, `full-cluster` and `second-faults`, with `--machines vm --seed 41` | 3 | 383,000 | | |

Two of the NBD runs had `--io-timeout 100ms`, and none of their 746 failed requests flipped. Both new checkers rejected a planted wrong sector. A debugger showed that leaders sent pledged entries.

## Not checked
- A machine resumed from an image of its memory, which is what witnesses are for. Only the model and the simulator cover that.
- The `nbd` driver of a mount, encryption and TLS. All but three runs had three cores, so they had no worker threads.
- Trims that overlap requests in flight on a mount's device, since the file system orders those.
- Any code after 764d404b, such as d10ba005's change to elections on a trust.

## Changed tests, from 39dd2156 to fdae0d45
They were read, and not run. Those that are not listed are as strict as before, or stricter.

| Test | Verdict |
|---|---|
| `keeps_rival_branches` | Its assertions are the same, but it now holds back the objection. **The same commit, 4b31472f, widens a limit of C8** from "the other is merely slow" to "the other is up": with pledges, a leader and an owner that are both resumed always fork the log. The sentence above that table still says that no fix is possible, though this part is the price of pledges |
| `known_issue_some_seeds_stall_after_several_faults` | Replaced by a directed scenario of one kind of stall. Its six seeds are said to pass now, but no test plays them |
| `a_stop_releases_the_volume_although_its_gateway_is_not_ready` | Narrower: it first waits until no request is in flight. A stop that hangs behind such a request is no longer tested, and the hang's cause is not known |
| `a_leader_whose_reads_hang_is_replaced_although_a_follower_missed_a_move` | As strict for its purpose, with one more assertion. It now avoids a newcomer whose only peer dies |
| `a_mount_that_was_killed_while_it_formatted_leaves_a_volume_that_the_next_formats` | Stricter. But what is left of bug 2462 is asserted as a pass, and not in a test named `known_issue_...` |
| `an_owner_gets_its_turn_first` | One heartbeat longer, as the product's wait is, and as exact |
