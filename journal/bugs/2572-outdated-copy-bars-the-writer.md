# 2572. The managers' outdated list of NBD clients barred the true writer

## How it showed
In an independent check, A said goodbye and B wrote while no manager ran. The gateway restarted on the same host, and B got `EPERM` for good.

## Cause
If the file and the managers' copy named different writers, the gateway took the copy's and barred the other. That rule was older than the lists' versions.

## The fix
A file that is later than the copy is used alone, since whoever wrote it had read the copy. A copy that is later is still merged with the file, which its writer may never have seen.

On another host there is only the note. A list's writer is not barred if that note lacks it, is the same owner's, and follows the list by at most 8 versions: it then has all who were replaced since.
Otherwise the old writer is barred although it may have said goodbye. Trusting every later note would let it write after the metadata was restored from a backup.

## Test
`the_writer_of_an_outdated_copy_is_barred_only_if_it_may_have_been_replaced` in `client_file.rs`.
