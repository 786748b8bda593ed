# 848. A write across a chunk border can wait for seconds under load

## How it showed
An independent test of replication found it in 0.2.0.
Large reads fill the gateway's link, beside thousands of small writes a second. A write across a chunk border waited up to 13 s.

## Cause
The answer to a `Decide`, or to any repeated command, lists the chunk's done commands, and the gateway compares them with its own. It kept only the last 1,024 answers for that.
If more had overtaken this one, it sent the command again, with the same result.

## Fix
It keeps every answer since its oldest unanswered command was issued. The window of command numbers bounds that at 1 MiB for a chunk, which is given back afterwards.

## Tests
`a_commands_answer_is_compared_however_many_have_overtaken_it` in `client/src/issued.rs`, and `testing/cases/protocol/border-write-starves.py`.
