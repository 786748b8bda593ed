# 2863. Overload moved leaders, and three nodes never stretched their timeouts

## Who found it
An independent test of the system's limits.

## How it showed
A minute of overload on three nodes brought about 10,000 elections. Groups timed out two or three times for each write.

## Cause
A node allowed for a delay only if three peers shared it ([543](543-overload-feeds-on-itself.md)), and one of three nodes has two. So groups repeated themselves every 50 ms.
And the node that held the queue answered later than its peers, judged itself slow, and handed them its chunks with the queue.

## Fix
Two peers suffice. A group repeats itself after a quarter of the allowance, since with all of it a dropped entry waited 8 s. A node with a standing queue is slow only if its pongs are 200 ms late.

## Test
The last two in `node/tests/scenarios/overload.rs`.
