# 859. A node with a wrong MTU makes a reader wait 4 s again and again

**This bug is open.**

## How it showed
An independent test of the whole cluster under random faults found it in 0.2.0.
One node loses its large packets. A read-only attachment of a busy volume with hundreds of chunks waits 4 to 8 s, again and again.

## Cause
From reading the code: a reader's round waits for each voter that is not lost. This one's small pongs arrive, so it never counts as lost (`peers/probes.rs`).

## Fix
None yet. What could be tried: remember that a voter let a round time out, until it passes a check of its path.

## Tests
`testing/cases/record/wrong-mtu-slows-every-read.py` is expected to fail.
