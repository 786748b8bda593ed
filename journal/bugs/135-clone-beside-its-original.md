# 135. An owner can vouch for a clone whose original still runs

## How it showed
It was found by reading, and then spelt out in the model. Node B is cloned, and both copies run. The network is split: A reaches only the original,
and C, the owner and the manager reach only the clone. The owner vouches for the clone and C, and writes. A later owner that reaches A and the original
reads the data from before that write.

## Cause
Each side sees a failure that C9 tells it to outlast. To C and the owner, A is dead and B has restarted. To A and the original, the machine of C and
the owner has died. We first thought that no message passes between the sides, so that no rule could refuse this. That was wrong: the later owner
gets its epoch from the manager that confirmed the vouch. That manager kept no note of it.

## Fix
The manager stores the vouch's term as the chunk's *floor* before the vouch is sent, and every later owner starts from that floor. Four more rules keep
the original's side below it:

- A replica is untrusted when it enters a new era, unless that era's vouch says that it was trusted.
- A vouch holds only in its own era.
- A target reaches a node together with the floor.
- An untrusted voter names its incarnation only once another voter has stored its trust id, and a node asks for that again in each era.

[restore-review.md](../restore-review.md) has the options, and what remains.

## Test
`model/tests/scenarios/clones.rs` has a run for each rule, which reads old data when a planted fault removes the rule. The searches `clone` and `clone-large`, and the
walks, run a host beside its clone. `node/tests/scenarios/clones.rs` repeats the first run with the shipping node and client.
