# 136. One `node trust` went on trusting the node's replicas for the rest of its run

## How it showed
By reading. The operator trusts node A. Much later one of its replicas diverges and is reset, which drops its log and makes it untrusted. The next node spec,
a second later at most, trusts it again although it holds nothing. If the leader then dies, that replica and the third voter elect without an acknowledged write.

## Cause
The manager repeats the operator's word in every node spec until the node draws a new trust id. That was harmless while only a start made a replica untrusted.

## Fix
The word carries the metadata's revision (`trusted_at`), and a replica takes each revision once.

## Test
`a_replica_that_is_reset_is_not_trusted_on_an_earlier_word_and_is_resynced` in `node/tests/scenarios/clones.rs`, and
`each_trust_reaches_the_node_as_a_new_word_and_no_other_command_does` in `manager/tests/late_requests`.
