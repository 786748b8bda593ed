# 1152. A trim across a chunk border can land in part

**This bug is open.**

## How it showed
The manual of 0.2.0 stated it as a limit, and an independent reading counted it as a torn write. After a takeover, one chunk read as zeroes and the other had the old data.

## Cause
Each chunk gets its piece of a trim or write-zeroes as a command of its own. Only a write has two phases.

## An attempt that was not kept
In [atomic-short-trims.patch](../atomic-short-trims.patch), a trim of up to 32 MiB that crosses a border follows a write of zeroes, which is atomic, and itself only frees the space. If that write stalls for lack of room, it is dropped. That needs no new message or record.

It passed the test below, random trims across borders, and 249 of 250 new seeds; the other fails without it too. But the simulator's fixed seed 69 then stalled. With one replica full and another untrusted and losing large packets, a write that nobody waited for never ended.
It is not known whether the patch causes that stall, or only leads the seed to an older one. It does put data into the logs of full chunks, where a trim must need no room (C11).

## What is left to try
Intents without payloads, and one decision for any number of chunks. That would cover longer trims and full nodes too. It needs new commands, a new stored form of an intent, and a new step in the takeover.

## Test
`known_issue_a_trim_across_a_border_lands_in_part` in `client/tests/volume/ownership.rs`.
