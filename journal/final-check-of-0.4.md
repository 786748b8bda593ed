# The final check of 0.4.0

These are first results. **The independent tests found wrong answers,** which are [below](#what-the-independent-tests-found). The project's own long checks saw no lost write and no wrong answer, but several failed on waits, and some did not end.
All shared one machine of 32 cores. We ran too many at once: during the faults and the audit the load was 150 to 300, so a missed time limit there says little. [An earlier run](first-long-checks-of-0.4.md) was of 8b827557.

The last change to the product is 877b0fde. 57890abb lacks the fixes of bugs 2561, 2570 to 2572 and 2580.

| Check | Commit | Result |
|---|---|---|
| `make faults`: scenarios | 57890abb | **One failed:** in `encrypted-under-every-fault`, safe, service took just over the 4 s allowed after a power loss everywhere. 69 passed, and we stopped the two of `random-on-etcd` after 30 minutes. |
| Its rounds of partial faults | 57890abb | All 8 passed. |
| Its random rounds | 57890abb | **Two failed,** 12 passed, and we stopped 6. Both failures are seed 2804828450, which has the timeout of 300 ms. Every replica served, and `status` said only that the volume was slow, as in [36c](bugs/36c-slow-round-of-make-faults.md). |
| Its short run | 9dc65570 | **Two of 42 failed:** round 1 in the same way, and `snapshots` took 4.4 s to serve after every node was killed. |
| Availability, databases, 50 rollbacks, upgrades from 0.3.0 and to the next version | 57890abb | All passed. |
| `make audit`, seed 2 | 57890abb | **Three of 51 parts failed,** with 11.1 million requests judged. `hot-rebuilds` is bug 1303. In `sharing` a write across a border waited 10.4 s beside a flood, which was not traced. `recipes` ran `umount` straight after it had killed a mount and its children, and found it busy. |
| `make prove` | 57890abb | **Not done.** At the lowest priority it ended one of its 65 parts, `resume-lossy`, which passed. The whole takes about 8 hours of one core, and [some walks are known to stall](first-long-checks-of-0.4.md#the-model-check). |
| `make scale` | 877b0fde | Three nodes passed, with stores of 97 MiB. **600 nodes failed in their set-up,** after six minutes and 319 of 400 volumes: a `volume create` timed out at the manager. Volumes came at 2 a second at first and 1 later. From about the 240th, nodes' calls to the manager timed out too, and chunks stalled for seconds. The manager averaged one core. A simulator ran beside it, but a quarter of the cores were idle. The [last whole run](../docs/scale.md#what-a-run-measures) took six minutes in all, so this may be a regression. It was not traced. 30 nodes passed only with a debug build of fbe95b7e, and 150 were only profiled, which showed no hot spot in the manager. |
| `make kubernetes` | 877b0fde | All 18 trials passed, and all 33,030 receipts were found. |
| `make soak`, far shorter than its default | 877b0fde | **Three of 390 seeds stalled,** with no wrong answer: 2 of 300 plain ones, none of 75 with snapshots, and 1 of 15 encrypted. See below. |
| The scripts of 0.3.0's faults | 8b827557 | 18 of 24 held. See below. |
| The scripts of 0.2.0's bugs | 8b827557 | 111 of 119 held. See below. The four that need the machine's loop devices were not run. |
| The older cases | 8b827557 | 19 passed. One needs the kernel's NBD driver, and was skipped. |
| What earlier releases stored | | The images of 0.1.0, 0.2.0 and 0.3.0 open in `make test`. Those of 0.4.0 were written by 9dc65570, and no format has changed since. 0.3.0 refuses them without harm. |

[The figures](figures-of-0.4.md) have the timing beside 0.3.0.

## The seeds that stalled

None was traced, and none has an expected failure of its own. `parvol-sim replay SEED` plays each.

| Seed | What waits |
|---|---|
| 2134406000145 | Readers, as in bug 2463. |
| 6134406000039 | A chunk that is being moved, with all four replicas untrusted and one node broken. |
| 107038221000003 | Writes to a chunk that is being moved, after a disk and the metadata were restored and the owner vouched. **A replica says that it has writes which the chunk has lost.** The checker missed no acknowledged write, but the run ended before it had read everything back. |

## The scripts that did not hold

| Script | Result |
|---|---|
| An operator's `fstrim` on XFS | **It still holds up commits:** 4 a second against 170. [No fix was found](trimming-mounts.md#what-is-left). |
| A short cut under 16 databases | Commits resumed within 0.9 s and no lease expired, but only half of those offered were made, at a load of 170. |
| Twenty nodes at new addresses | Their chunks wait for `node trust`, as in 0.3.0. |
| Four that take over or detach a silent mount without a cgroup | Their set-up fails, since that now needs `--host-is-off`. Three say so, and one only waits. |
| A database as process 1 of a container | Its database did not start within 60 s, which was not traced. |
| A new volume beside a dead node and one that is cut off | `volume create` now says that two replicas have yet to store it (bug 1961). |
| A revived disk; a memory limit; an old etcd; 260 GiB over TLS 1.2; the NBD driver in a container | Their set-ups fail or do not end, [as before](final-check-of-0.3.md#the-scripts-that-did-not-hold), or lack the driver. |

## What the independent tests found

One [recorded 6.7 million requests](final-record-of-0.4.md) through NBD, mounts and an upgrade. Two more read the latest changes, and aimed at them on real processes.

| Find | Kind | Now |
|---|---|---|
| [2560](bugs/2560-second-older-copy-looks-lone.md): the fix of a stall served the second of two restored disks | Old data | That fix is reverted, so 2463 is open again |
| [2561](bugs/2561-older-copies-found-in-turn.md): two restored disks that were found in turn | Old data | Fixed |
| [2562](bugs/2562-new-manager-forgets-positions.md): two restored disks, and a manager that restarts | A silent loss | **Open** |
| [2570](bugs/2570-clients-from-before-the-upgrade.md): an NBD client from before `cluster upgrade` overwrote its successor | A loss | Fixed, but for the first second after the upgrade |
| 2571, 2572: a refused note broke the gateway, and the true writer was barred | Outages | Fixed |
| [2573](bugs/2573-filter-fills-across-outages.md): the notes' filter fills across outages | Wrong refusals | **Open** |
| [2580](bugs/2580-used-vouch-blocks-trust.md): an old vouch kept a node from being trusted | A stall | Fixed |

They resumed real guests from images of their memory 37 times, with no wrong answer. That is weak evidence, since the 9 runs of a case that C8 excuses showed no loss either.

## After the last fix

Another independent test repeated the record on 877b0fde with a new seed: 166 rounds in five clusters, with no violation. It also ran the scripts of the finds above. Those of the fixed bugs held, and those of 2562 and 2573 still fail.
The record runs `node discard-lost-writes` when `status` asks, so it shows C13 after a trust only with that command. That is now a limit in the guarantees, and was not fixed.

It read the last fixes, and left three leads:
- If an operator trusts one node after a vouch has elected nobody, the manager may now trust the other.
- A disk keeps the mark of an older copy while any of its groups' voters is unchecked. If it restarts meanwhile, it takes no vouch and no plain trust.
- Of two files of NBD clients that were written on different hosts at level 2, the later replaces the other in the managers' copy.

## Changed tests

Independent readers judged the changes of tests since 8b827557. They found the simulator's rule for a resumed gateway's trims, and the check of 0.3.0's refusal, rightly corrected.
These are weaker than before, and are not repaired:
- The guard of bug 284 now plants two faults, so no test catches the removal of `knows_later_owner` alone.
- The audit's `script` adds `--accept-loss` on the word of `status`, without checking that a plain trust waits.
- The Kubernetes trial `killed_calls` kills `NodePublishVolume` only for a second pod.

The script of bug 1805 missed its bug in 8 of 14 runs, because the chunk was handed over between two steps of its set-up. It now repeats a resync that the intended node did not lead, and asserts the same. Nobody else has read that change.
8b827557 showed the bug in 3 runs of 3, so the hand-over may come from the fix of bug 2542. That was not traced.
