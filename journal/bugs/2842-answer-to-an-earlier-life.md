# 2842. An answer to a leader's earlier life confirmed a read

## How it showed
It was [suspected](../witnesses.md#what-remains) from reading, and no walk had reached it. Two runs of the model that are spelt out by hand do, and each needs only one late message, where the suspicion had two.

- A voter echoes a round, and is then a witness to a write. The leader is resumed, and that echo arrives. With the third replica, which knows of no write, it makes two witnesses, and a reader gets old data.
- A voter confirms a round, and a takeover follows. The leader is resumed, that reply arrives, and the fenced owner is served.

It was not tried on real processes. TCP would repeat that answer together with the later ones, which give the resume away, so it takes a duplicate in the network or a split segment.

## Cause
A leader counts its rounds in memory, so its second life asks with the same numbers.

## Fix
Each round gets a 16-bit tag in the poll after its reads have arrived, and an answer counts only with that tag. Voters and owners send a round's number back without reading it, so no message changes, and this works at level 3 and beside 0.4.0.

The tag is a hash of the clock and of the tags of all requests so far. The kernel's randomness would cost a system call in each step with a read. The clock alone would repeat if the image was taken within that step.

**Cost.** A round's number takes up to 10 bytes in a message. A leader keeps two bytes for each round that a read waits for, and at most 4,096 of those. One such late answer in 65,536 still counts.

## Test
`an_echo_to_an_earlier_life_is_no_witness_to_a_readers_read` and `nor_does_a_reply_to_it_confirm_a_fenced_owners_read` in the model's `scenarios/witnesses.rs`. Both break their promise with the fault `RepeatRoundTags`.
