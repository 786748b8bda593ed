# 1760. `volume verify` said ok without comparing a snapshot

## How it showed
It was suspected, and confirmed by reading the code. It was not seen on a running cluster, and 0.2.0 does not have it.

## Cause
Since the fix of [bug 1541](1541-snapshot-ready-before-it-is-stored.md), a new manager lists a volume's last snapshot as `creating` until it knows that the nodes have stored it. `volume verify` compared only those listed as `ready`.

## Fix
It waits up to 10 s for such a snapshot. After that it names the snapshot and fails.

The other users of that state are safe. A reader waits, `backup prune` only keeps the snapshot, and a backup lists its bases after its own, later snapshot is ready.

## Cost
A snapshot that really is being taken is awaited too.

## Test
`a_snapshot_that_is_listed_as_creating_is_awaited_or_reported` in `parvol/src/admin/verify.rs`. It gives the lists itself, and runs no manager.
