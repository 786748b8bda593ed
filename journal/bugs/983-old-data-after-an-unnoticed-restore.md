# 983. After a restore of memory that no peer notices, an owner or a reader can get old data

**This bug is open.**

## How it showed
C8 and C22 stated these as limits, and a review of the known bugs asked for each to be closed or proved. A leads, and commits a write with B. A is resumed from an earlier image of its memory, and C notices nothing.

1. The owner is resumed with A, on the same machine, and B is lost.
2. A reader reads, and B is lost.
3. The owner is resumed with A, but is a virtual machine of its own. B is up.
4. The chunk and the owner are wholly on the machine that is resumed.

## Cause
Each has a twin run with no restore and no such write, in which all that still runs has the same state and gets the same messages.

| Case | Its twin | Refusing there would mean |
|---|---|---|
| 1 | B died just after the image. | No chunk serves beside a dead node. |
| 2 | The same, with no owner in reach. No vouch was made, so no manager knows more. | Readers wait from any failure until its repair, ten minutes by default. |
| 3 | B's answers are still on their way. | Every request waits for the slower follower. |
| 4 | The machine was paused. | Nothing is ever served. |

In case 2 an owner that lives on does know of the write. A reader has no way to ask it, and would have to serve if it got no answer.

## Fix
None. For case 3, [full rounds](../full-rounds.md) for every gateway would leave only case 1. That was measured by giving the gateway a voter's boot id.
These are medians of 101 pairs of a 16 KiB write and its read, in the scenarios' virtual time.

| Delay of one follower's packets | A majority | Full rounds |
|---|---|---|
| none | 1.2 ms | 1.5 ms |
| 1 ms | 1.2 ms | 3.5 ms |
| 10 ms | 1.2 ms | 21 ms |
| 50 ms | 1.2 ms | 101 ms |

A log that does not wait for a slow follower is what parvol is for, so this was not kept. It is a change of one line, in `needs_full_round`.

## An independent review
Cases 1 and 4 hold if nothing outside the image signals the restore, as a hypervisor's generation id could. Case 3 is a choice for speed, and has a fix.
Case 2 is proved only with no owner in reach: passing a live owner's position on through the manager would narrow it.

## Tests
The two `known_issue_` tests in `node/tests/scenarios/shared_machines.rs` show cases 1 to 3.
