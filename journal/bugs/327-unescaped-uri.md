# 327. The printed NBD URI was not escaped

## How it showed
With a space, `&`, `#` or `%` in a socket's path, clients could not use the URI that `attach` and `dev` printed.

## Cause
The path was pasted into the URI, in two places. `dev` also pasted paths into a line for the shell.

## Fix
One function makes the URI, with `percent-encoding`. The zone of an IPv6 address is escaped too, and `dev` quotes with `shlex`. A manager's address is refused if it has a character that would end the host of a URL.

## Test
`parvol/tests/environment/spellings.rs` gives the printed text to a shell, QEMU and libnbd, and fails without the fix.
