# Tests changed with [the rule for a mount's users](../stopping-the-old-host.md)

Files are in `crates/parvol/tests/mount` unless a path is given. A plain mount no longer suspends anybody, a silent one is not replaced by `--force` alone, and a takeover waits while a plain one is busy.

## Deleted with ptrace, fanotify and the search behind overlays

| Test | What replaces it |
|---|---|
| `eviction.rs`: the two on a waiting open, `a_suspended_reader_reads_nothing_more_after_a_lazy_unmount`, `a_host_without_a_lease_lists_no_directory` | No open is held up any more. In a cgroup, `lease.rs` checks that users which open, list and read links are silent. For a plain mount, `plain.rs` checks that the takeover is refused or waits |
| `writers_behind_overlayfs_and_a_loop_device_are_suspended_and_then_killed`, `a_reader_behind_a_read_only_overlay_is_suspended` | The same users are among `all_kinds_of_server`, and in `a_takeover_waits_for_each_user_that_keeps_the_device` |
| `a_sentinel_at_the_limit_of_tasks_suspends_its_users_unharmed`; `lease.rs`: `users_that_an_outage_has_suspended_go_on_unharmed` | `an_outage_freezes_only_the_cgroup_and_harms_nothing_even_at_the_limit_of_tasks` |
| The four on a user of two mounts | `cgroups.rs`: `a_database_on_two_volumes_runs_only_while_both_are_owned`, in both orders. No signal stops a user any more, so none can be left stopped |
| `lease.rs`: `a_session_with_no_file_open_ends_with_the_writer_whose_memory_it_shares` | Its suspension: the server with no file in `all_kinds_of_server`. Its kill: `a_takeover_that_is_heard_at_once_kills_a_session_with_no_file_open`, which stays |
| The four expected failures of 1154 and 1160 | Their users are among `all_kinds_of_server`, and must now be silent |

## Changed

| Test | Change |
|---|---|
| `lease.rs`: all that use `assert_stopped_by`, the two on keeping the lease, and 1161's | The mount has a cgroup, with the users in it. The first kind has ten users and not three, sends them SIGCONT, and watches for 1 s and not 0.3 s. A newcomer outside the cgroup is no longer held up |
| `a_crash_leaves_no_writer_running_and_no_reader_suspended` | Is `a_crash_leaves_nothing_running_in_the_cgroup`: readers there are killed too |
| `a_takeover_kills_every_writer_and_nothing_else`, `a_fenced_mount_that_waits_kills_nothing…`, `…kills_a_session_with_no_file_open`, `a_file_system_is_shut_down_although_another_mount_hides_it`, `a_mount_that_is_taken_over_or_killed…`, and the guest's `…through_a_stall_and_a_takeover` | They do not wait for the takeover while their own bystanders keep the mount busy. The guest's checks that it waits |
| `takeover.rs`: the three in which the mount reaches no manager; `no_direct_write_succeeds_on_a_fenced_mount`; `restart.rs`: `a_new_gateway_never_takes_the_volume_back…`; `testing/cases/clients/btrfs-takeover-on-one-host.py` | They add `--host-is-off`, so that a silent mount is still fenced |
| `xfs_is_taken_over_on_the_host_where_its_old_mount_is_still_busy`; `conformance.rs` through FUSE | The old mount has a cgroup, so that the takeover returns beside it |
| The guest's `a_mount_notices_the_loss_of_its_nbd_device` | While a shell keeps the mount busy, its gateway must show as silent. The release comes after the unmount |
| The guest's PostgreSQL under pgbench | It counts one more gateway, which the drop-in's cgroup brings |
| `crates/parvol/tests/metadata.rs`: the two on what only the logs remember | `--force` must first be refused, since that owner may be a plain mount. They then add `--host-is-off` |
| `testing/audit`: the mounts | Those of XFS have cgroups. With ext4, `--force` must be refused for a silent mount, and then gets `--host-is-off` |
| `testing/databases`: `faults` | The databases run in the mount's cgroup. Each round also has an outage longer than the lease, and the old database must have ended when a takeover returns |

## Independent scripts whose set-up is now impossible

| Script | Why | What replaces it |
|---|---|---|
| A database that is process 1 of a plain mount's container | The takeover waits for it | `a_takeover_waits_for_a_writer_that_is_the_first_process_of_the_mounts_container`, and `a_database_that_is_the_first_process_of_the_mounts_container_stays_frozen` |
| A bare `volume detach`, from another host, of a plain mount that died long ago | It is refused | `a_silent_mount_is_replaced_only_on_the_operators_word` |
| A sentinel that is slow to read the mount tables, in a cut-off plain mount | `--force` is refused, and no table is read | `a_silent_mount_is_replaced_only_on_the_operators_word`; for a late mount, `a_mount_whose_processes_are_all_paused_still_freezes_in_time` and `a_command_is_silent_when_a_takeover_returns_although_its_mount_is_frozen` |

The recipe test of `volumes.md` now removes the mount point after it has killed a mount. It hung once, probably because another test's mount namespace had copied the next mount, which frees such copies only if it made the directory. Not checked by anyone else.

Since a frozen cgroup is [pinned](../bugs/2024-remade-cgroup-runs-unfrozen.md), the tests' `Cgroup` unmounts the pin when it is dropped, and `a_plain_mount_that_is_given_cgroups_can_be_replaced_while_it_is_silent` makes its third cgroup before the mount, so that it is dropped after it. No assertion changed.
`a_mount_that_is_taken_over_or_killed…` waits for the line that follows the shutdown, and not for the one that announces it. A write between the two is rightly answered, since the takeover has not fenced anything yet. Not checked by anyone else.
