# 2802. Without an option, a failed disk was used again at the next start

## How it showed
A review of the documents found that C10's "a failed sync retires the disk" needed `--retired-dir`, which only the systemd unit passes. An independent test of the store then lost a write that way ([2801](2801-recovery-trusts-a-cache.md)).

## Cause
The note needs a place off the failed disk, and the program knew none. A directory that refused the note also made it forget the failure.

## Fix
The note goes to the first that takes it of the option's directory, the configuration's, and the state directory. A start looks in all three.
The configuration's comes before the state directory because it is the same however the node is started, and `HOME` is not.

A note in the store lost, since that disk takes no writes. One in the metadata lost, since a node starts without a manager (C12).

## Cost
After an outage of the storage below several disks, an operator must delete a file for each. If no directory takes the note, the disk comes back, which 2801 has made harmless.

## Tests
`it_is_refused_without_any_option_until_the_note_is_deleted`, and `a_note_that_the_chosen_directory_refuses_goes_beside_the_configuration`.
