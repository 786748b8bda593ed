# 780. Many new gateways in one stall made a later one take the host for restored

## How it showed
An independent test of the mount found it. After 2,100 reloads on a full cluster, one more ended the mount.

## Cause
Each gateway recorded its unanswered commands, and those of earlier ones were dropped only when a command was answered. In a full record, commands went unrecorded.

## Fix
A chunk's answer to a fence names the only earlier epoch that it can still report. The entries of all others are dropped then.

## Test
`gateways_whose_commands_are_never_answered_do_not_fill_the_record` in `node/tests/scenarios/restored_gateway.rs`.

## Cost
None.
