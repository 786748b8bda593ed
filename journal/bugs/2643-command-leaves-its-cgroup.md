# 2643. A command that used `su` was never frozen

## How it showed
An independent test against outside rules ran `mount --standby -- su postgres -c ...` of 0.4.0 as a service, and cut its host off. pam_systemd had moved PostgreSQL to a session's scope. After the takeover it answered 10 of 10 queries with the old balance, while the log said that it was frozen.

## Cause
The cgroup was entered once, and nothing checked that the command stayed in it.

## Fix
After each freeze, and before it clears its deadline, the mount moves all descendants of the command's first process back (`strays.rs`). No process can leave that tree, since it is a PID namespace. If one cannot be moved, the mount kills the first process, and so all of them. If the mount is too slow, the deadline kills it, and the command with it. A mount does this for every command at or below its cgroups, so also for a standby's and for another mount's.

| Also considered | Why not |
|---|---|
| A cgroup namespace with `nsdelegate` | It binds only writers inside it. systemd does the moving, from outside. The option is also the whole host's |
| Hiding logind from the command | It covers `su`, and not `systemd-run --scope`, `cgexec` or a script. Hiding the bus or `/run/systemd` takes other services away too |
| The first process puts strays back as it runs | It is frozen when that matters, so one that left in the last moment would stay out |
| Killing a command that strays | An `archive_command` that uses `sudo -i` would end the database |

While the cgroup is frozen, the search is repeated every 0.1 s. So a process that root moves out *after* the freeze runs for up to that long. A `su` whose request logind answers seconds late is such a one, and has not started its program yet.

## Test
`a_command_that_leaves_its_cgroup_is_silent_when_a_takeover_returns`, `a_command_that_has_left_its_cgroup_is_frozen_through_an_outage_and_goes_on` and `a_command_that_cannot_be_put_back_is_killed_in_an_outage` in `parvol/tests/mount/command.rs`.
