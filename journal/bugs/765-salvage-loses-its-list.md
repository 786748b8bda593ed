# 765. A salvage could finish its copy and never list what was lost

## How it showed
Found by an independent test of backups and salvage, on 0.2.0. The manager carried out the last call, and its answer was lost. The command failed, its repeat was refused, and the copy attached with zeroes that nobody had been told of.

## Cause
The list was printed after the fill had ended, and kept nowhere. A kill at that moment, or a closed pipe, lost it too.

## Fix
The list is printed, and synced if it goes to a file, before the fill is ended. If printing fails, the copy stays unusable and the command can be repeated.
A restore, a clone or a salvage that misses the last answer says that the volume may be complete.
The list is not kept in the metadata: it has no bound, and a volume's record is copied to its nodes.

## Tests
`the_copy_is_unusable_until_its_list_has_been_printed` in `parvol/tests/copies/salvage.rs`.

## Cost
The command can print its list and still fail. A script must go by the exit status.
