# 857. `node format` as root locks a node out of its directory

**This bug is open.**

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
`node format` is run as root for a disk that is a directory. That node ends with "Permission denied", and never shows in `status`.

## Cause
Verified: the command makes the file as its caller (`roles/node/disk.rs`).

## Fix
None yet. What could be tried: give a new store its directory's owner.

## Tests
`testing/cases/outside/format-as-root-locks-out-the-node.py` is expected to fail.
