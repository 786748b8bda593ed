# 2760. Old metadata pruned a volume's backups by its former name

## How it showed
An independent check of the fix of [2608](2608-prune-misses-an-earlier-name.md) renamed `staging` to `db`, and backed that up. The manager returned with metadata from before the rename, ahead of the nodes. `backup prune staging` deleted backups of `db`. No release had this.

## Cause
Pruning took the volume's id from a manager that no node had yet reported to, and that fix made it follow the id under every name. The check of [2621](2621-old-metadata-deletes-a-renamed-volume.md) guarded only `volume delete`.

## Fix
Before it deletes anything, it asks for the volume's layout, which a manager gives only for a confirmed volume, and then for the name's id again. That needs no new message, so it works with a manager of 0.4.0. Looking only under the present name lost, since it brings back 2608.

The cost: after a manager starts, pruning fails until a majority of the volume's chunk 0 has reported.

## Test
`old_metadata_does_not_prune_a_volume_by_its_former_name` in `parvol/tests/renames`.
