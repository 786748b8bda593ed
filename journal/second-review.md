# A second independent review, for wrong answers only

It read what only its authors had read, and looked for stale, torn, lost or reordered data, a flipped outcome, and a fenced owner that is served.
Each finding was reproduced by a test. Everything else here is by reading. [changed-tests.md](changed-tests.md#an-independent-review-of-the-changes-since-010) has its verdicts on the tests.

## Found

Both are in the eras of vouches, and both come from a rule that relied on another rule which had an exception.

| Bug | The rule | The exception | Why no test met it |
|---|---|---|---|
| [240](bugs/240-repeated-vouch-elects-two-pairs.md) | Only the replicas that a vouch names count in its era. | A repeated vouch keeps the era, and may name fewer. | It needs a forgotten move and two vouches. |
| [241](bugs/241-vouched-clone-outlives-a-readmission.md) | Every voter knows a copy before that copy votes. | A vouched copy does not wait for that. | The model erases a clone's original when either stops, and seeds never run two copies at once. |

## Tried, and held

| Area | What was tried | Why it holds |
|---|---|---|
| One NBD writer | A replaced writer's late write; a change that waited at a limit or in the accept queue | The writer is remembered after it closes, and an overtaken change is refused. |
| | A newer connection's write waits up to 1 s behind its own read, and then lands on the old writer's | It was unanswered, and the network could have delayed it as long. The newest writer wins. |
| A mount's gateway dies | Between a reply and the release of its slot; in the middle of a message | FUSE is asked whether it still awaits the request. On the NBD socket the kernel itself counts the bytes. |
| | A repeated write lands on a later one, or the dead gateway's lands late | Conflicting requests go one at a time, and the successor fences first. |
| | It dies before it reports its epoch; another owner came and went; the metadata was restored | The token gives the same unused epoch, and the request names the epoch that it replaces. |
| `--resume` | A clone, a paused owner, a takeover during the wait | It is a takeover of exactly the watched epoch. A wrong guess stops a database and harms no data. |
| Decisions ([134](bugs/134-restored-leader-names-two-entries-alike.md)) | A save or an apply that passes an unwritten entry; acknowledgements and echoes that lie in the snapshot | Such an entry is written before those effects, and the snapshot can answer only for what it holds. |
| Several disks | A disk calls as another; siblings prove each other; a panic with writes in flight | The id is checked against the certificate. A pong names its process. The ring waits for the kernel before the store's lock is freed. |
| Worker threads | A recall with batches in flight; a close behind data; a damaged frame | One queue carries batches, returns and closes. A worker passes only verified frames, and returns the connection at any other. |
| Vouches amid moves ([200](bugs/200-vouch-between-two-moves.md), [201](bugs/201-learner-with-the-longest-log.md)) | A learner that is ahead helps a stale pair to an election | Only its answer to a pre-vote is freed. Each vote that counts still compares logs. |
| Forgotten commands ([153](bugs/153-write-from-before-a-restore.md)) | A new term; a parked copy; accesses that the leader no longer keeps; a forgotten cancel or abort | Whatever the leader cannot rule out is refused, and is checked again at each try. |
| A mount's overlapping rewrites | The inner write has ended and the outer has not when the gateway dies | Neither was answered, and no read lies between them, so nobody sees the repeat. |
| A volume's limits | An urgent write passes a throttled one | The throttled one keeps its claim. |

## What remains

The fix of 134 says that only one life gets an echo. That is true only if *every* peer can notice the restore. It has since been reproduced as [265](bugs/265-one-peer-hides-a-restore.md).

If the operator trusts a disk that is in fact old, the third replica may return with applied entries that the others have given up. It joins, and is readmitted once their log is as long as its own.
A scenario showed that its blocks then differ. C9 promises nothing after such a mistake, and [operate.md](../docs/operate.md#a-node-restarted-while-another-is-down) now says what to do.
Divergence is looked for only across eras, and the operator's word opens none.

Such a replica also acknowledges slots beyond the leader's last, so that alone does not prove that the leader was restored.
`a_replica_that_returns_with_abandoned_writes_does_not_unseat_the_leader` holds this.
