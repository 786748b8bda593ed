# 41a. Documented steps of attaching and mounting failed

## How it showed
1. The README's mount failed after `make run` alone, for want of nbdfuse or nbd-client.
2. `parvol-attach@` gave up at boot if no manager answered within 6 s, and so did a takeover, which operate.md said would wait.
3. deploy.md started that unit and then led to `parvol mount`, which was refused.
4. The first SIGTERM took the mount from a container that was using it.

## Cause
1. `make run` installed only qemu-utils.
2. The gateway waited only for a manager that had answered.
3. The page did not say that the two are alternatives.
4. The command removed the mount point that it had made, which unmounts every copy of the mount.

## Fix
1. It installs the mount's tools, and nbd-client where the kernel has that driver.
2. `attach` and `mount` wait for a manager, and log why none answers.
3. The page says so.
4. The mount point stays while a process has a file open or its directory there. Unused copies are still freed.

## Test
1. `make_run_installs_what_a_mount_needs` in `parvol/tests/commands.rs`, which reads the plan of `make` and installs nothing.
2. `an_attachment_waits_for_a_manager`, beside it. Without the fix, the command exits.
3. None.
4. `a_container_that_uses_a_copy_of_the_mount_keeps_it_until_it_is_done` in `parvol/tests/mount.rs`. Without the fix, its path has gone.
