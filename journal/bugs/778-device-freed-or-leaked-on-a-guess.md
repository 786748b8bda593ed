# 778. A running mount's loop device was taken for abandoned, and a dead one's was not

## How it showed
An independent test of the mount found it. A mount in a container with device nodes of its own reset another mount's device. Ctrl-C in the trial of `--force` leaked a device for good.

## Cause
A device counted as abandoned if it was write-through and had no lock. A lock belongs to one node, and a device has neither until its guard has started. Signals were caught only after the trial.

## Fix
A device is freed only once a read of it has failed, which no running mount allows. It need not be write-through. Signals are caught from the start, and one that comes during the trial ends the mount after it, with nothing taken over.

## Test
`a_mount_with_device_nodes_of_its_own_leaves_a_running_mounts_device_alone` and `a_signal_during_the_trial_lets_it_tidy_up_and_takes_nothing_over` in `parvol/tests/mount/tools.rs`. Both failed before the fix.

## Cost
A mount in such a container waits up to 2 s at its start for each other mount that is stalled.
