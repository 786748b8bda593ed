# The limits of 0.2.0 that admit a loss or a wrong answer

[An independent review](review-of-proofs.md) found that several of the proofs held only in part. Those of [impossible.md](impossible.md) have been narrowed since.

An independent reading of the manual and the journal found 25. Each needs a fix, a proof that none is possible, or an attempt that has failed.

| # | The limit | Outcome |
|---|---|---|
| 1, 8 | Both branches of a fork have writes, and the repair of forks is not proved | Fixed while one branch retains its entries, and now searched. [Both options were built](ending-a-fork.md). Open: [1100](bugs/1100-fork-of-released-entries.md), [1101](bugs/1101-write-and-cancellation-on-two-branches.md), [1103](bugs/1103-snapshot-in-another-slot.md), [1104](bugs/1104-walks-through-a-fork-that-fail.md) |
| 2 | A resume of memory looks like a pause | [No fix is possible](impossible.md#1-a-resume-that-looks-like-a-pause) if nothing signals it, and the owner and the holder are silent. Otherwise open, and not tried: [1470](bugs/1470-resumes-beyond-the-proof.md) |
| 6 | A resumed gateway vouches | [No fix is possible](impossible.md#3-a-vouch-by-a-resumed-gateway) if nothing of it was answered. Open, and not tried, if the witness has restarted: [983](bugs/983-old-data-after-an-unnoticed-restore.md) |
| 3 | The only holder of a write is replaced | Fixed while that holder answers: [708](bugs/708-only-holder-removed-unasked.md) |
| 4 | An owner that is resumed with a replica gets old data | [No fix is possible](impossible.md#1-a-resume-that-looks-like-a-pause) while the holder is silent. Open, and not tried, if it has returned since the image: [983](bugs/983-old-data-after-an-unnoticed-restore.md) |
| 5 | The same on separate machines | [No fix is possible](impossible.md#2-a-resumed-owners-write-while-the-holder-is-slow) for a write. For a read an attempt failed: [983](bugs/983-old-data-after-an-unnoticed-restore.md) |
| 7 | A reader gets old data after a resume | [No fix is possible](impossible.md#1-a-resume-that-looks-like-a-pause) with no owner in reach. With one, fixed but for about a second: [983](bugs/983-old-data-after-an-unnoticed-restore.md) |
| 9 | A copied disk, and then old metadata | Fixed if the owner reaches the manager ([1124](bugs/1124-metadata-forgot-a-vouch.md)) or the copy has a new address ([1464](bugs/1464-vouch-at-a-new-address.md)). [No fix is possible](impossible.md#4-a-copy-of-a-disk-and-old-metadata) if no manager has heard the original since the copy. Otherwise open: [1466](bugs/1466-older-copies-that-pass.md) |
| 10 | A reader beside the original of a copied disk | Fixed: [981](bugs/981-reader-beside-the-original-of-a-clone.md) |
| 11 | A mistaken trust erases the evidence | Refused if the manager has heard the disk since its backup: [1463](bugs/1463-older-disk-not-compared.md). Open if only an earlier manager or a peer has: [1466](bugs/1466-older-copies-that-pass.md). [No fix is possible](impossible.md#5-trust-in-a-disk-that-has-forgotten) if none has. The evidence is kept ([706](bugs/706-lost-writes-erased-in-silence.md)), but for two open cases: [1126](bugs/1126-mistaken-trust-goes-unreported.md) |
| 12 | A trusted disk has forgotten a whole move, or a trust | Fixed for a move: [1123](bugs/1123-trusted-disk-forgot-a-move.md), [1465](bugs/1465-move-that-ended-unheard.md). Open for a trust: [1126](bugs/1126-mistaken-trust-goes-unreported.md) |
| 13 | An old host answers from its cache | Fixed in part for a host that is cut off and a mount that is paused: [789](bugs/789-cut-off-host-answers-from-its-cache.md). [Impossible](impossible-at-the-edges.md) only just after a pause that the host's clock does not count, and for an NBD client on another machine. Open for a starved host, for names and attributes, and for a local process that has closed its files: [1160](bugs/1160-old-answers-despite-the-lease.md). Fixed in part behind overlayfs and loop devices: [1506](bugs/1506-writers-behind-overlayfs-or-a-loop-device.md). Open for other users that the mount does not kill: [1154](bugs/1154-users-that-outlive-a-takeover.md) |
| 14 | With `--shared`, a hung client's write lands late | Fixed if its successor gives another name: [1309](bugs/1309-tcp-fence-by-address.md). [Impossible](impossible-at-the-edges.md) among connections with one name or none, which the option exists to serve |
| 15 | A replaced client reconnects and wins | Fixed if its name, process or credential differs from its successor's, or its address while that is connected: [1015](bugs/1015-replaced-client-reconnects.md), [1309](bugs/1309-tcp-fence-by-address.md). Otherwise [impossible](impossible-at-the-edges.md) without refusing clients that 0.2.0 serves |
| 16 | A trim across a chunk border lands in part | Fixed at level 2: [1152](bugs/1152-trim-lands-in-part.md). [Impossible](impossible-at-the-edges.md) for a write that a client splits above the gateway. For the ext4 of `mount --format` that is a choice, since `bigalloc` was [not found safe](impossible-at-the-edges.md#row-16-a-write-that-is-split-above-the-gateway) |
| 17 | A vouched disk becomes log-only | Tried, and not kept, since waiting adds no copy: [142](bugs/142-vouched-full-follower.md) |
| 18 | Two disks of a chunk are destroyed | [No fix is possible](impossible.md#7-two-destroyed-disks) |
| 19 | Old metadata forgets what no node heard | The takeover without `--force` cannot happen, which `manager/tests/set_backs.rs` now holds. The rest touches no volume's data. Snapshots and fills now wait for the nodes ([1541](bugs/1541-snapshot-ready-before-it-is-stored.md)). Most other commands wait 3 s and then warn, and [some do not wait](../docs/internals/metadata.md) |
| 20 | A duplicate is taken for a move | Fixed at new addresses ([703](bugs/703-copied-disks-give-two-owners.md), [1120](bugs/1120-recovery-admits-copies.md)), and if the manager has heard the originals since ([1463](bugs/1463-older-disk-not-compared.md)). [No fix is possible](impossible.md#6-a-duplicate-of-a-node) if nothing in reach has. Otherwise open: [1466](bugs/1466-older-copies-that-pass.md) |
| 21 | A hidden store in memory | Fixed for file systems ([1301](bugs/1301-store-in-memory-behind-a-file-system.md)) and loop devices ([1468](bugs/1468-hidden-loop-file.md)). No fix is possible for a remote or virtual device |
| 22 | Traffic without TLS has only TCP's checksum | Fixed unless `--insecure` is given ([1302](bugs/1302-etcd-in-the-clear.md)), and for etcd even then ([1467](bugs/1467-garbled-change-confirmed.md)). No fix is then possible for NBD |
| 24 | `node format` misses foreign data | Fixed: [1300](bugs/1300-format-misses-foreign-data.md) |
| 23 | A damaged entry passes for a torn one | Fixed for a payload, and for a journal page that a batch follows: [707](bugs/707-trust-covered-a-dropped-write.md), [1125](bugs/1125-remade-replica-lost-its-mark.md). Open for a batch header and the last page, with a patch that is not merged: [1462](bugs/1462-damage-that-passes-for-torn.md) |
| 25 | Four fixes that have no test | Each has one that fails without it: [255](bugs/255-forgotten-decision.md), [283](bugs/283-clone-that-had-run-before.md), [301](bugs/301-repair-undoes-a-later-change.md), [356](bugs/356-resync-of-trims-to-a-full-follower.md) |

## Leads that nobody has followed

- Seed 2997159000043 stalled on 9611da3a with unmerged changes to the store. A full replica was mended again and again while its resync failed. It resembles [705](bugs/705-diverged-replica-waits-for-the-third.md), and passes on other commits. It was not traced, since it could not be made to fail again.
- With one node paused and a small one nearly full, a write waited 13 s while `status` named no full node. It was seen once.
