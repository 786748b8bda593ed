# 250. A node that restarted every few days never scrubbed its last chunks

## How it showed
An independent review found it. At the default 16 MiB/s, a pass over 4 TB takes three days. Damage in the last chunks of a node that restarts more often was found only by a read,
perhaps after the other replicas had been lost.

## Cause
The scrub's place was only in memory. So was the pause before a pass: with `scrub_pause = "7d"`, a node that restarted weekly never began one.

A node that reopens its replicas after losing its peers was not affected, since the scrub outlives them.

## Fix
Version 4 of the node's state holds the place in the pass, or how much of the pause is over. The place is saved each minute, and the pause eight times. Nothing waits for these saves, and a lost one only repeats work.

The check of the second copy of each index page, which follows a pass, is not resumed. A restart during it leaves the rest to the next pass.

## What was rejected
These were judged on paper.

- Saving only at a clean stop. A crash or a power cut would lose the place.
- Starting at a random chunk. It stores nothing, but bounds no chunk's wait, and leaves the pause as it was.
- Storing the date of the next pass. The node has only a monotonic clock, and a wrong date could put the scrub off for years.

## Test
In `node/tests/scenarios/scrub.rs`, a pass takes 400 s and the node loses power every 150 s. Without the fix, the damage in the last chunk is never repaired.
