# 883. `backup verify` names only 100 damaged objects

**This bug is open.**

## How it showed
An independent test of backups found it in 0.2.0.
Over 100 objects are damaged, and only 100 are named. The count and the exit status are right.

## Cause
Verified: `restore.rs` keeps at most 100 names.

## Fix
None yet. What could be tried: print each as it is found.

## Tests
`testing/cases/backups/verify-names-only-100-objects.py` is expected to fail.
