# 2027. Under a manager of 0.3.0, `volume detach` did not wait for a plain mount's users

## How it showed
An independent test cut off a plain mount of this version in a cluster of 0.3.0. This version's `volume detach` succeeded, and a reader on the old host gave old data.

## Cause
The command dealt with a plain mount only after the manager had refused because of it, which 0.3.0 never does.

## The fix
It first finds out whether the manager knows the request for a release. If not, it treats the mount as silent, as `--force` does.

## Test
`testing/cases/clients/detach-under-an-old-manager.py`.
