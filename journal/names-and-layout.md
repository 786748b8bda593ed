# Standard terms, and folders that show the architecture

## The problem
The code had a private dialect. A reader who knew Raft met `Canvass`, `Backing` and `Lineage`, and "copy" had four meanings. Twenty crates lay in one folder, so the
listing did not show which of them ship.

## Options
| Option | Result |
|---|---|
| Rename by hand, a crate at a time | Not tried. Every open branch would have conflicted with each step. |
| A language server's rename | Not tried. It is exact for one identifier, but reaches neither compounds such as `on_canvass` nor comments and documents. |
| One script over all files, in one commit | Chosen. It is `scripts/rename` in the parent of the commit "Move the crates into folders, and use the field's standard terms", and lists every pair. |

## How it was checked
`parvol-sim fingerprint` hashes what 40 fixed seeds do. It gave `3a0f10be91eed2fa` before and after. The compiler found the places where one word had two meanings:
`patience` became `timeout` in a struct that already had one, `host` was both the node's context and a machine's id, and `tenure` both a manager and its number. A search for
a new name that a file already bound found four, and none shadowed anything.

The script leaves every string without a space alone, since those are keys, routes and labels. So the metadata key `seat`, the routes `duty` and `orders`, the metrics, and the JSON
fields `suspects` and `damage_mended` are as they were. It does poorly on sentences and long test names ("an untrusted replica voter"), which were mended one by one.

## Old names
Pages of this journal that are older than this one use them.

| Was | Is |
|---|---|
| Poll, Backing, Canvass | PreVote, PreVoteReply, RequestVote |
| TakeOver, Volunteer | TimeoutNow, TransferLeader |
| Confirm, Settle, Notice | ReadIndex, Commit, CommitInfo |
| Offer, Want, Supply | NewTerm, Fetch, FetchReply |
| lineage, marks, ledger | term history, index set, chunk state |
| standing | log position; principal |
| suspect, clearing, incomplete | untrusted, readmission, log-only |
| border write | cross-chunk write |
| copy, mend | resync, block repair |
| lane | channel; in the store, write queue |
| pump, intake, ration, detour | completion, reserved space, I/O budget, spare route |
| Host, Talk, Steering | NodeContext, GroupMessage, ReplicaSpec |
| orders, obey, duty | node spec, reconcile, admin state |
| Ask, Answer, Refusal | RequestBody, ResponseBody, RequestError |
| Shield, stranger | TlsTransport, unauthenticated caller |
| seat, tenure | manager lock, active manager |
| observatory, glance, chronicle | monitor, cluster summary, event log |
