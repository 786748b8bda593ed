# 2382. `node trust` is refused just after a node's start

## How it showed
An independent test once got "has changed" from the command that `status` had just given.

## Cause
The command reads the node's revision and sends it back, so that a late copy cannot trust a later run. A node that has just started draws a second trust id when it reaches a peer, which changes that revision.

## Fix
The command asks again, up to six times in 3 s, also while the node has yet to reach a peer. The operator is still waiting for it, so the word is about the present run. A late request is refused as before.

## Test
`a_trust_works_although_the_node_begins_another_run_meanwhile` in `parvol/tests/commands.rs`.
