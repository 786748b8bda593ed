# 859. A node with a wrong MTU makes a reader wait 4 s again and again

## How it showed
An independent test of the whole cluster under random faults found it in 0.2.0.
One node loses its large packets. A read-only attachment of a busy volume with hundreds of chunks waits 4 to 8 s, again and again.

## Cause
A reader's round waits for every voter that is not lost. This node's pongs and probes were small and arrived, and its confirmations for many chunks shared large packets.
The leader did without it after 4 s, but remembered that for no other chunk or round. An owner on a voter's machine waited in the same way.

## Fix
A wait of 1 s has the path to the voter checked. One that has been waited for in vain, while that check fails, stays lost for all chunks' requests until that check passes. Elections and fences wait as before.
A failed check alone does not make it lost, since its answers may still arrive.

## Tests
`a_peer_that_answers_only_pings_is_waited_for_once_until_its_path_works` in `node/src/peers/probes.rs`, and `testing/cases/record/wrong-mtu-slows-every-read.py`.
