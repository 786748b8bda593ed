# Errors from io_uring that are not a failed disk

## The problem
Every negative completion was reported as an error, and a failed write or sync retires the disk. An independent review suspected that
EAGAIN and EINTR were among them. The suspicion was right, and ECANCELED proved the easiest to cause: io_uring gives it when it cannot
start a worker thread. A node started with a limit of two threads (`prlimit --nproc=2`) exited with "the disk failed ... repair or
replace it". With the fix, the same node waited, and served once the limit was raised. We did not get a real EAGAIN or EINTR from a
disk, so the tests inject those results, and use a real cancellation and a real short read on a pipe.

## The rule
| Result | Read or write | Sync |
|---|---|---|
| EINTR, ECANCELED | submitted again | submitted again |
| EAGAIN | submitted again | **failed** |
| part of the bytes | continued, as before | |
| no bytes | a read has met the end of the file; a write has no room | |
| any other error | failed | failed |

A repeated write carries its data again, so its success is real. A sync carries none, and Linux reports a failed write-back only once,
so a repeated sync can succeed although data was lost. It is repeated only after results that say that it was not carried out.

A write of no bytes used to be reported as the end of the file, which the store's growth did not recognise as a full file system.

## How it waits
Submitting again at once would spin inside the event loop for as long as the cause lasts. Leaving it to the next turn could wait for ever,
since nothing would wake an idle loop. So a retry follows a timeout of 1 ms in the same ring. Meanwhile the write counts as in flight, and
peers do without the node after `disk_timeout`. After 30,000 retries the error is reported.
