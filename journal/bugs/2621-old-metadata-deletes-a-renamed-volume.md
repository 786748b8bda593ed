# 2621. Old metadata deleted a volume by its former name

## How it showed
An independent test of the operator's tools renamed `staging` to `db`, used it, and made a new `staging`. After a power cut the manager returned with older metadata, before the nodes.
`volume delete staging --force` succeeded, and the recovery that followed destroyed `db` on all nodes. The same happened after a recovery that had heard only a node which missed the rename.

## Cause
`--force` skipped the confirmation, so that a volume whose chunks are lost can be deleted. Before there were renames, an old name could only lead to a volume that had been deleted already. A recovery kept every deletion of sound metadata.

## Fix
A deletion is refused while a node that has yet to report may know the volume by another name. A recovery also undoes a deletion if a node still holds the volume and knows more than the metadata, which covers those that a manager of 0.4.0 has made.
[names-and-identities.md](../names-and-identities.md#deleting) has the options, and the cost.

## Test
`old_metadata_does_not_delete_a_volume_by_its_former_name` in `parvol/tests/renames`, and three in `manager/tests/repair/renames.rs`.
