# 857. `node format` as root locks a node out of its directory

## How it showed
An independent test of the libraries and services that parvol relies on found it in 0.2.0.
`node format` is run as root for a disk that is a directory. That node ends with "Permission denied", and never shows in `status`.

## Cause
Verified: the command makes the file as its caller (`roles/node/disk.rs`).

## Fix
Root's `node format` makes the empty file, and any missing directory, as the owner of the directory. A thread takes that user's ids for this.
A `chown` afterwards was rejected: the user could put a link there, and root would give away any file.

## Tests
`testing/cases/outside/format-as-root-locks-out-the-node.py`, which failed without the fix.
