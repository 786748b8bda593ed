# 844. An election never ends if the candidate must fetch much over a slow link

## How it showed
An independent test of replication found it in 0.2.0.
The leader dies, and the candidate needs over about 6 s to fetch the entries that it lacks. No leader is elected, and its voter's memory grows by about 4 MiB a second.

## Cause
A candidate that had its votes withdrew at its timeout, of 3 s at most, although entries were arriving. It then dropped the rest as messages of an old term,
and the voter queued them all again with its next vote, behind the useless ones.

## Fix
The timeout is put off while the candidate lacks an entry that a vote names, and entries keep coming from that voter's node. Those of any chunk count, since they share a queue.
The next is expected within 3 s, and 1 s more for each MiB of the last. So an entry that is longer than a timeout arrives with its second copy, and the voter's queue stops growing.
A voter that is not up is not waited for.

Two other ways were judged on paper. Storing late entries in any role would bypass the comparison that keeps two branches of a log apart, which ends with the candidacy.
A timeout that doubles without limit would queue about eight copies first.

Each timeout that passes before the first entry arrives still costs one more copy of them all. And a voter still reads all that the candidate lacks at once, which only the window bounds.

## Tests
`an_election_ends_although_its_entries_take_many_timeouts_to_arrive` in `node/tests/scenarios/slow_links.rs`, and `testing/cases/protocol/merge-never-ends.py`.
