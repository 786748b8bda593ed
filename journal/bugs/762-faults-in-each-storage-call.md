# 762. A killed backup could block every later deletion

## How it showed
Found by an independent test of backups, on 0.2.0. By reading: a `create` that is killed just after a start record whose base is already collected leaves a backup whose needs cannot be read.

## Cause
A deletion insisted on reading the base of every unfinished backup, although such a backup never goes on.

## Fix
A base's table or index is taken as collected if a read and a listing both miss it, and the catalog has not changed.
The first attempt lacked the last condition, and lost data: the backup had finished meanwhile, and had itself collected its base's table.
`a_backup_and_the_deletion_of_its_base_overtake_each_other` caught that. A resumed backup now also checks for records of a later format.

## Tests
`backup/tests/backup/faults.rs` runs each command against a mock S3 server. It fails, repeats, hides, truncates or redirects each call in turn, beside a second command that a seed draws.
Afterwards every confirmed backup must restore, and deleting all must leave no data. It showed that one empty listing during the last deletion leaked objects, so that deletion now sweeps twice before it removes the records.

## Cost
The deletion of a volume's last backup lists each segment twice.
