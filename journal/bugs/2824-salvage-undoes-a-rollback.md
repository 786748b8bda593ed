# 2824. A salvage had what a rollback undid

## Who found it
An independent test of the operator's tools, and its random test.

## How it showed
All nodes crashed within a second of a rollback, and two disks were lost. The copy had all that the rollback had undone. Beside an unfinished rollback it had the old bytes or the snapshot's, and said that nothing was missing.

## Cause
A replica laid the writes and trims of its log over its blocks, and dropped every other effect. A log-only replica also laid the undone writes over blocks that had gone back. And the command did not look at the volume's owner.

## Fix
A rollback in the log drops the patches since its snapshot, and makes the node read that snapshot's layer. So does the mark of the first round alone, since a rollback is never called off. Only the node changes for that, so it needs no level.

The marks cannot make an unfinished rollback whole, since some chunks may have none yet. From level 4 the command therefore names the snapshot in its requests. Below that it lists the whole volume as outdated. Refusing would have taken away the last remedy.

## Test
`nothing_that_a_rollback_in_the_log_undoes_is_shown` in `consensus/tests/interleavings/salvage.rs`, and the two tests of a salvage in `parvol/tests/copies/rollbacks.rs`.
