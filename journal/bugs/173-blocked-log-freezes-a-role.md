# 173. A log that nobody read froze the process

## How it showed
After Ctrl-S in a gateway's terminal, its next log line stopped all I/O until Ctrl-Q. A full pipe did the same to a node or a manager.

## Cause
Each thread wrote its own log lines, the event loop included. A gateway's loop also printed the line that says it is ready.

## Fix
One thread writes both (`parvol/src/log.rs`). Whoever logs waits up to 10 ms for it, and not at all while it is behind.

We did not use `tracing-appender`, which never waits. A process that aborts or is killed could then lose the lines that explain why, even with a healthy reader.

## Test
`output_that_nobody_reads_stops_no_role` in `parvol/tests/commands.rs` gives a manager, a node and a gateway one full pipe. Before the fix, the cluster never became healthy.
