# 2300. A gateway on a busy host kept itself late

## How it showed
Among 450 servers, the volumes of four busy hosts had a p99 of 2 to 5 s. One such host delivered under half of its load although the servers were idle.

## Cause
A gateway's timeouts were fixed. Its probes, copies and new connections for each late node made the next answers later still.

## Fix
A delay that most of its nodes share stretches those timeouts, up to eight times. [starved-gateways.md](../starved-gateways.md) has the measurements and the price.

## Test
`a_gateway_that_is_late_everywhere_adds_no_connections_probes_or_copies_bug_2300` in `client/tests/volume/many_nodes.rs`.
