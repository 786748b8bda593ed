# What each set of independent tests has found since 0.4.0

Each test had the promises, the known bugs and the unchanged program, and about an hour. The count should fall.

| Tested | Part | Finds | Losses or wrong answers among them | Held |
|---|---|---|---|---|
| 0.4.0 | ten parts | about 70 | about 35 | 51 million recorded requests |
| 1238087e | the core, with a record | 5 | 4: bugs 2723, 2725 (twice) and 2729 | 3.3 million requests under 360 faults; 63 real resumes of nodes and gateways |
| 1238087e | the `nbd` driver, and real resumes | 7 | 2: bugs 2725 and 2726 | 54,000 requests; 43 resumes of nodes |
| 1238087e, and 06d2e305 beside 0.4.0 | backups and upgrades | 3 | 1: bug 2727 | 620 restores beside 1,300 faults of S3; 7.7 million requests in mixed clusters |
| the fixes of those three | NBD clients, resumes, the raise | 4 | 4, each a gap in a fix | 6,500 commands with no false alarm; 253,000 writes in mixed clusters |
| the fixes of keys and names | | 5 | 3, of which a fix had brought one | 207 restores across 404 random steps |
| the fixes of leases and commands | | 6 | 3 gaps in fixes; and one regression beside 0.4.0 | no old answer after a takeover |
| the fixes of trust and of a resumed manager | | 1 | 1, which a fix had brought | 765,000 writes through 44 changes of version |

The fixes of the manual's recipes and of the `nbd` driver, and the second fixes that these checks led to, have had no independent check.

Random faults again found nothing. Four of the six distinct losses and wrong answers lay where no test had been: machines that are really resumed, and a mount that outlives a raise of the level.
The simulator never resumes a manager, and never replays bytes on a connection, which is why it missed 2725 and 2726.

## Leads that nobody has followed
- A node that was resumed without its disk ran with health ok, and could not open its store at its next start. Seen once.
- After 13 resumes, one replica stayed out of sync for 50 s. Seen once, in a slow guest.
- The replay of 2726 between nodes, and in the managers' answers.
- A resumed manager's moves, renames and deletions; one beside etcd; a resumed leader; a resumed standby.
- A gateway that is resumed while it waits in `attach --force`.
- A manifest whose upload arrives after the last backup was deleted may leave a damaged backup that keeps space from being freed.
- An accepted loss fills holes, so a write with a lower number that is answered later may be given up too.
- A reader's question for its floors now waits for a write of the metadata, which a slow etcd may hold past its second.
- The manager's own epoch for a snapshot has no stamp.
- A log's mount in a PID namespace of its own probably cannot put back the stray processes of another mount's command.
- Killing a whole container during writes through FUSE left its gateway unkillable, until the connection was aborted. Seen twice.
- 0.4.0's pledges beside a real resume, and an upgrade of the CSI driver.

## Checks of the later fixes

Three checks of about 20 minutes each read a set of changes, and then tried them on real processes. They found six bugs.

| What was checked | Found | What held |
|---|---|---|
| [The gateway's threads](kernel-threads.md) | A hang: 2890 | 2.8 million requests through `fuse` with 230 replaced gateways, and 51,000 through `nbd` with 84 faults |
| Groups, rollbacks and salvages | Two wrong answers: 2830, 2831 | 44 groups beside growth, and 1,170 reads around rollbacks |
| The store's recovery, and forks | A loss, a slow start and a missed guard: 2806 to 2808 | 231 power cuts and kills under load, and 1,059 during starts |

**Not checked independently:** the fixes of those six; 2729, 2845, 2891 and 2894; the safe mode's witnesses; overload; real forks; and the tests that the changes for groups and for the safe mode altered.

Leads:
- A voter that is over 4,096 rounds behind may never confirm a reader's round (`MOST_TAGS`).
- A seed that ends with two restores and a wait skips `demand_space_back`.
- Some tests of forks now run only at level 3, and the sound run of one in `sim/tests/rollbacks.rs` has `ResyncUnseen` planted.
- `the_recipes_for_a_first_postgresql_work_as_written` failed once, at `wait $db2`, while a loop device of the machine was left read-only. That was not traced.
- The soak's seed 7612406000043 took over 5 GB, and was not played out.
- `the_guard_of_a_killed_mount_spares_the_database_of_its_successor` hangs in its clean-up if it fails while its sentinel is frozen.
