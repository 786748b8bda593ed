# 215. A mount that was restored with its memory went on if its gateway then died

## How it showed
Found by reading, just after mounts had learnt to restart their gateways. It was in no release. A host is restored from a snapshot, so its page cache is older than its volume.
Its gateway would notice and stop. But if that dies first, for example while the host's network is still down, the next one serves, and the file system writes old state over new.

## Cause
Only the dead gateway's memory said which commands the host knew of. The successor began a new epoch, in which nothing was amiss.

## Fix
Gateways note each chunk's last command, the unanswered ones and the sum of all fingerprints in memory that the mount passes on. A chunk already kept the sum for its previous owner,
and now sends it with the answer to a fence. A successor that cannot account for it stops before it serves anything. By then it has fenced a clone that was still running, which costs time and no data.

Comparing only the numbers would have needed no table, but a restored gateway can reuse a forgotten number before it dies.

## Test
`the_successor_of_a_gateway_that_dies_before_it_notices_its_restore_stops` in `node/tests/scenarios/restored_gateway.rs`, which fails without the comparison.
The test after it kills gateways at each step of writes and takeovers, and none is taken for restored.
