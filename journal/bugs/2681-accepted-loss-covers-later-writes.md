# 2681. An accepted loss also gave up what the owner wrote afterwards

## How it showed
An independent test of the core ended a takeover's wait with `--accept-loss`, which lost nothing. Much later that owner wrote and stopped cleanly.
A plain trust of an old disk then lost the write, although it had been handed on, in 6 runs of 6.

The same test found that `status` gave no cause and no command once a live owner had refuted a plain trust.

## Cause
The word gave up the volume's latest epoch whole. It had to, since an owner that stayed attached had told the manager nothing, and its handover at the next takeover would have brought the wait back.
A replica likewise ignored all objections of that epoch. And `status` could not compare a candidate with what only the owner knew.

## Fix
An owner hands on a chunk that has stalled. It did that already for one that it could not reach, so this needs no new message. The manager then knows the writes before the operator gives them up, and `status` names the wait.
The word gives up just the present watermark, and the present objection. Each counts again as soon as an owner tells of another command. An owner that was promised a lost write is never served by that chunk, so it has no other.

The record keeps its bytes: while `acked` is of the epoch in `given_up`, it is what was given up. A word that 0.4.0 stored ends with the next handover that adds anything.

A candidate's question now says how far its merged log runs. It had said what it had applied, so a sound one could have seemed short of the owner's handover.
It asks nothing between its attempts, and `status` at first lost the cause for 3 s in every 8. So its question counts for 15 s while the chunk has no leader.

| Option | Result |
|---|---|
| Give up only earlier epochs | It misses an owner that was attached at the word and goes on. |
| Give up only what is known, and change nothing else | Every loss beside a live owner needs a second word. |
| Withdraw the word once the chunk has served its owner for some seconds | Time would decide what is given up. |
| Hand on the term of each chunk's last answer | Exact, but a new field in messages, nodes' stores and the mount's record. |

## Cost
A volume whose chunk stalls costs the manager a call each second, and one transaction. If the owner has not handed on by the time of the word, because it is paused, runs 0.4.0 or stalled under 2 s ago, `status` asks for a second word once it has.

## Test
`an_accepted_loss_does_not_cover_a_takeover_that_waits_for_it` and the next in `manager/tests/owners.rs`, `an_owner_that_stays_hands_on_the_chunks_that_stall` in `parvol/tests/handovers.rs`, and the test in `types/src/watermark.rs`.
`status_names_a_leader_that_falls_short_until_its_loss_is_accepted` had demanded that a later command is given up too. It now repeats the same handover.
