# 2861. A node took on new work faster than it read the work that had begun

## Who found it
An independent test of the system's limits, which saw one request make no progress for 7 s. Tracing that found the cause.

## How it showed
Under overload the oldest requests waited for seconds while later ones passed them, also with no election. The sockets between nodes held up to 8 MB unread.

## Cause
A turn reads at most 256 KiB from each connection. A node has hundreds from clients and a few from each peer, so it took in all that the clients offered, and passed it to followers that read 60 entries a turn.
The queue thus formed between the nodes. There it looked like a loss, so entries were sent again behind it, and later ones went round it on the spare connection.
With pages, groups that found a follower's backlog full all tried again in every step, always in the order of their ids. That made the steps longer, and left the last groups no room.

## Fix
A step takes on a ration of requests, and hardly any while 256 commands are in progress. The queue stays on the clients' connections, which take turns. Blocked groups take turns too, 64 in a step. See [overload.md](../overload.md).

## Test
The first two in `node/tests/scenarios/overload.rs`, and `groups_that_stay_blocked_try_again_a_few_at_a_time_and_in_turn` in `node/src/schedule.rs`.
