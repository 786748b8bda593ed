# 2622. A recovery gave the live volume's name to a deleted one

## How it showed
An independent test of the operator's tools undid a swap while a node was down: it deleted `db`, and renamed `db-old` to `db`. Then the metadata was lost.
The recovery named the deleted volume `db`, and said of the live one that it was "probably deleted".

Reading the code showed a second way to lose a name. A node that misses a rename still gets the next owner's epoch through its log. A recovery from that node took the old name with the new epoch, and the other nodes' copies then looked older.

## Cause
Of two volumes with one name, the one that was made later got it, and of two names of one volume, the one with the later epoch.

## Fix
From level 4 a volume's record has the revision of its last rename, which decides both. The recovery no longer guesses why two volumes have one name.
Reusing the field `created` would have worked at level 3 too, but the periods of a chunk's trusts depend on it.

## Test
`a_deleted_volume_does_not_get_the_name_of_an_older_one` in `parvol/tests/renames`, and `a_later_name_is_noticed_although_the_recovery_has_found_a_later_epoch` in `manager/tests/repair/renames.rs`.
