# The Debian package

Installing meant copying five files and making a user by hand, and the units for nodes and managers had never been started. `make package` now uses `cargo-deb`, and a guest deploys from the result.
The options below were judged on paper unless they give a result.

| Question | Chosen | Not chosen |
|---|---|---|
| What an upgrade restarts | Nothing | Debian's habit of restarting, which `cargo-deb` can generate. An unattended upgrade would restart every node in the same minute, and unmount each database. |
| Removal while a unit runs | Refused | Stopping the units takes a database's disk away. Leaving them runs processes whose unit files are gone. |
| Which disks the udev rule gives away | Those with a file named after their serial number in `/etc/parvol/disks` | A partition label needs a partition table, and lets any disk that is plugged in ask. A signature is not there before the format. The group `disk` would give the user every disk. |
| The program's path in the units | `/usr/bin/parvol` | A bare name serves both kinds of installation, but an old copy in `/usr/local/bin` would then win silently. |
| Manual pages | `parvol man-pages`, run by the packaging | A build script cannot see the command line's types unless they become a crate, and leaves nothing for users of `cargo install`. |
| What the test packages | The tests' own build, through the same script | A release build takes minutes. |

## What running it found
- The node's `ExecReload=kill` needed `/bin/kill` from `procps`, which a minimal system lacks. It uses the shell's now. This was seen by reading.
- `cargo-deb` did not compress manual pages that came from a pattern, so the script does.
- The test first ran three disks in one server. A chunk is never placed twice in one process, even with `allow_shared_hosts`.
- It then ran two servers from copies of the unit, and stopped them together with the mount. The mount waited for ever, since it is ordered only after `parvol-node.service`.
