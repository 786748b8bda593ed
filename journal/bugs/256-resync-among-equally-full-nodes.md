# 256. A follower was resynced although the others were as full

## How it showed
`large_overwrites_on_nodes_that_are_nearly_full_need_no_copy` failed when the fix of [153](153-write-from-before-a-restore.md) made frames a few bytes longer.
It had passed by the luck of its timing: of 16 timings it failed on 1 to 3, depending on the build. That cost a resync of some MiB, and no answer.

## Cause
1. A follower was left behind once it had been full for four timeouts. Among nearly full nodes, two chunks compete for what each release frees, and one can go without for that long.
   No majority had room meanwhile, so leaving the follower behind gained nothing.
2. A leader handed over to the preferred replica while the third waited for room. The successor had released, as a follower, the entries that the third lacked.

## Fix
1. A timeout in which no majority had room counts an eighth. It must count, since only a resync brings a full follower the trims that follow what it lacks.
2. A transfer that the group can do without does not begin while a voter waits for room.

| Rule | Timings with a resync |
|---|---|
| Before | 1 of 16 |
| Such a timeout counts half, or not at all (in an earlier build) | 1 of 16, by the second cause |
| It counts an eighth | 2 of 150, both just after such a transfer |
| Both fixes | 0 of 16 |

An election after a failure can still cost such a resync, since followers do not know what the others lack.

## Test
That test, now with 16 timings and no resync allowed. `a_leader_does_not_hand_over_while_a_voter_waits_for_room` in `model/tests/scenarios/full.rs` has the second cause.
