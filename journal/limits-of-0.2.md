# The limits of 0.2.0 that admit a loss or a wrong answer

An independent reading of the manual and the journal found 25. Each needs a fix, a proof that none is possible, or an attempt that has failed. The argument of row 17 has not been checked independently.

| # | The limit | Outcome |
|---|---|---|
| 1, 8 | Both branches of a fork have writes, and the repair of forks is not proved | Open: [270](bugs/270-fork-with-commands-on-both-sides.md), [704](bugs/704-fork-erased-without-a-guard.md). Neither option has been built |
| 2, 6 | A resume of memory looks like a pause | Not yet argued |
| 3 | The only holder of a write is replaced | Fixed while that holder answers: [708](bugs/708-only-holder-removed-unasked.md) |
| 4, 5, 7 | An owner or a reader gets old data after an unnoticed resume | Open. An independent review found fixes left to try for 5 and 7: [983](bugs/983-old-data-after-an-unnoticed-restore.md) |
| 9 | A copied disk, and then old metadata | Not tried |
| 10 | A reader beside the original of a copied disk | Fixed: [981](bugs/981-reader-beside-the-original-of-a-clone.md) |
| 11 | A mistaken trust erases the evidence | Fixed for writes that the returning replica had applied: [706](bugs/706-lost-writes-erased-in-silence.md) |
| 12 | A trusted disk has forgotten a whole move | Not tried |
| 13 | An old host answers from its cache | Fixed for a host that is cut off and a mount that is paused: [789](bugs/789-cut-off-host-answers-from-its-cache.md). [Impossible](impossible-at-the-edges.md) just after a whole host's pause. Not tried for writers that the mount does not kill |
| 14 | With `--shared`, a hung client's write lands late | Not tried |
| 15 | A replaced client reconnects and wins | Fixed on a Unix socket. Over TCP, refusing by address or credential is left to try: [1015](bugs/1015-replaced-client-reconnects.md) |
| 16 | A trim across a chunk border lands in part | Not tried |
| 17 | A vouched disk becomes log-only | Tried, and not kept, since waiting adds no copy: [142](bugs/142-vouched-full-follower.md) |
| 18 | Two disks of a chunk are destroyed | Not yet argued |
| 19 | Old metadata forgets what no node heard | Not tried |
| 20 | A duplicate is taken for a move | A second one among a chunk's members waits: [703](bugs/703-copied-disks-give-two-owners.md) |
| 21 | A hidden store in memory | Fixed for file systems. No fix is possible for a device that hides it: [1301](bugs/1301-store-in-memory-behind-a-file-system.md) |
| 22 | Traffic without TLS has only TCP's checksum | Fixed unless `--insecure` is given. No fix is possible then: [1302](bugs/1302-etcd-in-the-clear.md) |
| 24 | `node format` misses foreign data | Fixed: [1300](bugs/1300-format-misses-foreign-data.md) |
| 23 | A damaged entry passes for a torn one | Fixed for a payload and a journal page, and not for a batch header: [707](bugs/707-trust-covered-a-dropped-write.md) |
| 25 | Four fixes that have no test | Not written |

## Leads that nobody has followed

- Seed 2997159000043 stalled on 9611da3a with unmerged changes to the store. A full replica was mended again and again while its resync failed. It resembles [705](bugs/705-diverged-replica-waits-for-the-third.md), and passes on other commits.
- With one node paused and a small one nearly full, a write waited 13 s while `status` named no full node. It was seen once.
- A late `note_backup` may credit a later snapshot of the same name.
- By reading, `manager recover` drops the note of an unproved move, so a recovery between two copies of disks may admit both.
- By reading, a gateway that is resumed from memory could freeze different chunks of one snapshot in its two lives, against C21.
