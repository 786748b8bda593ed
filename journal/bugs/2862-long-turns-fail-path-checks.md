# 2862. A loop with long turns failed the checks of the path to it

## Who found it
An independent test of the system's limits.

## How it showed
Short of cores, over a thousand connections waited to be accepted. Peers logged that a node answered pings but no large message, and replaced it as a leader.

## Cause
A turn accepted four connections, and put long messages off for four turns of five. Both rules were made for turns of microseconds. At 100 ms a turn they outlast the 2 s that a check has.

## Fix
A turn accepts one more connection for each 4 ms that the last one took, up to 32, and TLS handshakes follow that. After a turn of 25 ms no long message is put off. Accepting everything had been tried alone, and did not end the collapse.

## Test
`a_loop_whose_turns_are_long_accepts_more_in_each` in `io/tests/linux_net.rs`. The handshakes and the long messages have no test of their own.
