# 884. A file with a control character in its name blocks backups and restores

**This bug is open.**

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
A backup directory holds a foreign file with a control character in its name. `list`, `verify`, `restore` and `create` fail.

## Cause
Verified: `object_store` fails a whole listing for one name that it cannot parse.

## Fix
None yet. What could be tried: list with `read_dir`, and skip such names.

## Tests
`testing/cases/outside/foreign-name-blocks-backups.py` is expected to fail.
