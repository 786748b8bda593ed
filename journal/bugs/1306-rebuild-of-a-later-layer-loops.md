# 1306. An interrupted rebuild can loop if most of the data is newer than the oldest snapshot

**This bug is open.** It loses nothing.

## How it showed
An independent test of the fixes of 860 and 861 found it, in 9 of 9 runs on an overloaded machine. 0.2.0 has it too.
A volume gets a snapshot, 240 MiB of scattered blocks, and five more snapshots. A rebuild is interrupted once, by a restart or a new leader. After 60 to 152 s, up to 2.9 GiB had been sent and the chunk was still on two copies.

## Cause
By reading, `asks_again` in `resync/pass.rs` is never set for a resumed pass, so the leader goes over the large layer's ranges in each later layer.
It is then judged slow and hands over, and the next leader starts again.

## Fix
None yet. What could be tried: ask again in resumed passes too, or list changes by layer.

## Test
`testing/cases/store/rebuild-of-a-later-layer-loops.py`. It depends on timing, so `make test` does not run it.
