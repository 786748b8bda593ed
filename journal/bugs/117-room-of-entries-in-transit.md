# 117. The room of entries that were still on their way was promised again

## How it showed
Seed 429048001782 of the simulator, at 5f33fd9, ended in [bug 75](75-full-follower-with-the-second-copy.md). A follower that had had no fault
dropped a write for which it had reserved room.

## Cause
Each ping tells a node how much room the sender's leaders have reserved there. A leader worked that out from its log. Once it had released an entry,
or begun a copy to a follower that was behind the log, it left out entries that it had already sent. The follower's node gave their room to another
chunk's write, and then they arrived and took it. The write was dropped if they exceeded the reserve and the headroom, so small stores were most exposed.

## Fix
The leader remembers the slots and sizes of such entries (`consensus/src/group/in_transit.rs`), and claims their room until they are acknowledged,
the follower is down or has restarted, or four timeouts have found nothing queued for its node. If they were lost, a nearly full node
keeps their room from writes and copies for that long. A leader that steps down still forgets what it has reserved.

## Test
`a_write_on_its_way_to_a_follower_keeps_its_room_after_the_leader_has_released_it` in `node/tests/scenarios/stalls.rs`.
Without the fix, a write gets a slot that no majority can store, and a takeover gets no answer.
